# A list that has just caught up lacks an entry (Y110)

**Found by** the soak, at seed 4010429.

**How it shows.** Two wiped peers give a list that is not stale 1.3 s after their start. It lacks an entry that most had shown, and that is in its last epoch. The one that we traced shows a recount of that item 2 s later.
On real processes, the promise check's scene `turnover` (seed 4010901) also found a list that lacked an entry just after a start. We did not trace that one.

**Cause.** A peer that catches up skipped an old update if its list already had as much. That counted entries which were still held. So it had the recount, in its lease, and no earlier entry to show meanwhile.

**Fix.** It lists every update that a trusted head names, whatever else it has. The list is then a function of the head. It still checks no signature until it has caught up.

Around roster changes no trusted head may name it. [A later soak](../long-soak-fourth.md#a-wiped-peer-lacked-an-entry) found that, and such updates are now checked at once.

**Cost.** Such an update is written to the log twice: by its hash, and again once it has been checked.

**Tests.** `TestAWipedPeerShowsTheEntryBeforeARecountThatIsHeld`, `TestTheSeedWithWipesDuringARecount`.
