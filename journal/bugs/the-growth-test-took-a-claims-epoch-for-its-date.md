# The growth tests took the epoch in an answer for a claim's date

Found by CI, on a busy machine.

**How it showed.** TestANewcomerServesAtOnce complained once that a member had no report, in epoch 6, of mail that was sent from 4.91 on.

**Cause.** A call that waits at the node is dated by its arrival. Its `report_epoch` is the first epoch *from now on* in which it counts,
and the last is the one after that of its date. The test asked for receipts in `report_epoch` and the next epoch, which is one too late
for a call that waits across an epoch's end. The failed run's folders were gone, so this is inferred; starved runs then showed such calls.

**Fix.** If a call began in an earlier epoch than its answer names, the test reads the date from the node's report, and accepts the epoch before.
It wants receipts in both epochs of the claim, by the same deadline. Nodes are unchanged.

**Not fixed.** In the same job TestAuthoritiesVoteOnParameters had counts that lagged, and mail refused with 429. Both come with too little CPU,
at 4eeaf1a6 too. With one core for a network it failed 1 run of 6 there, and 2 of 6 here. With half a core it failed 4 of 4 at each.
CI now gives each network two cores. At half a core it made 2,540 to 3,174 complaints here, against 668 to 2,283, so nodes may need more CPU than they did.
