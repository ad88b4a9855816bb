# A later offer replaced an honest one (V6)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** In a test, a member offered a juror a recount, and a liar then offered the same. When it was proposed, the juror asked only the liar, who sent nothing.
By reading, the recount then waited for another juror's copy or the member's next offer, which can be most of an epoch away. It was not shown on real processes.

**Cause.** `Juror.TakeOffer` kept one offer for each item, from any origin.

**Fix.** It keeps one from its own member in each of the item's committees, and the last two from anyone else. It still asks the last to offer, and all the rest once that proof is overdue.
To keep just the last few would let as many liars displace the honest one.

**Test.** `TestALaterOfferDoesNotKeepAnEarlierOneFromBeingRequested` (internal/core/juror), with one liar and with 60.

**Cost.** A proof that is only slow can come twice. So a pressed juror still asks only one member, and then its mates and the proposer. When it asked all, counts on the simulator's full machine were in time for 3,882 answers, against 4,922.
