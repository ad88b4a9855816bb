# Refusals kept a node full (L132, in part)

**How it showed.** Simulated slow nodes got five times their capacity, from relays that sent refused batches again after each second. They listed 501 items where 1,228 were needed, and never recovered.

**Cause.** A node decoded each batch before it refused it. Eight batches of 500 a second took all of its CPU, so it never had room again. This came with [refusing](../one-queue-for-confirmed-mail.md), which has the numbers.

**Fix.** Once it has refused more a second time than it could send, a node refuses large batches unread, until it has room.

**Test.** `TestSlowCoresRecoverThoughTheirRelaysSendAllAgain` (`internal/lab/sim`). It asks for two thirds of the best rate. The 1,213 listings are just short of the four fifths that the lab's own relay gets.

**Cost.** Meanwhile a large batch gets 429 even if it is malformed, or all repeats.

**Found by** a model that checked the changed tests, and had not written the change.
