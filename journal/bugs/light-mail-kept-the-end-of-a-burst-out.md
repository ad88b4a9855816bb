# Light mail kept the end of a burst out (after L132)

**Found by** `TestABurstOnSharedCoresIsListed` (`internal/lab/sim`), which is its test.

**How it showed.** 46 of 12,000 campaigns were not certified in 30 s. Our first guess was the lease, but the test passed with that until [the new refusals](../refusing-any-relay.md) came.

**Cause.** A single light message made a crowded holder keep slack for such mail. The holder that we traced had nothing left to send, and still refused the last 2,000 deliveries of the burst for six seconds more. It took them two epochs after other holders had taken theirs. With no window, the copies never counted together.

**Fix.** A holder keeps no such slack in the first epoch after a dip of its pace, if new mail is light again, and all that it has refused can be sent in time.

**Cost.** Light mail may wait longer in that epoch. With no window, a longer refusal can still part an item's copies.
