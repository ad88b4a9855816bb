# A list that has just caught up lacks an entry (Y110)

**Found by** the soak, at seed 4010429.

**How it shows.** Two wiped peers give a list that is not stale 1.3 s after their start. It lacks an entry that most had shown, and that is in its last epoch. The one that we traced shows a recount of that item 2 s later.
On real processes, the promise check's scene `turnover` (seed 4010901) also found a list that lacked an entry just after a start. We did not trace that one.

**Cause, as a guess from the record.** The peer fetches only the later entry, and holds it for its lease, with no earlier one to show meanwhile. No fix was tried.

**Test,** expected to fail: `TestTheSeedWithWipesDuringARecount`.
