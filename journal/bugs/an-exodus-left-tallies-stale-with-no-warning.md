# An exodus left every tally stale, with no warning (O404)

**Narrowed.** **Found by** a model that had not written the code, on real processes.

Four of seven went for good, and the rest were revived as the manual says. All tallies were stale 20 epochs and a further version later. Every node was ready, and neither `status`, `doctor` nor the manual said anything of it.

**Cause.** The four could have given receipts alone, so the three cannot vouch for their version. The status looked only at what a member had lost itself.

**Fix.** A member [warns of a hand-over that has stalled](../the-end-of-a-hand-over.md), and the manual says so.

**What remains.** The tallies are stale until the window has passed. The four may have been cut off, and have saved a report for any item, so a current tally could be low. Only an operator's word that such reports are given up could end that sooner.

**Tests.** `TestMembersThatCannotInheritSaySoUntilTheyHave`. `TestTalliesOutlastAnExodusOfMostOfACommittee` is expected to fail.
