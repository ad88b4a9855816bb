# A restart forgot that a receipt had come in a cut (Y42)

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** Three reports were saved on each side of a cut, and the smaller side's holders restarted. A new roster version began, and all members restarted in turn. After the heal each tally was 6, and no item was listed.

**Cause.** A holder renews a report whose receipt came in a cut, since [its keepers may make no debt of it](restarts-in-a-cut-kept-saved-reports-apart.md). It kept that fact only in memory.

**Fix.** It logs a note before such a receipt.

**Test.** `TestReportsFromBothSidesOfACutAreListedAfterRestartsAndANewVersion` (internal/lab/ambush).

**Cost.** A new kind of record. A receipt that comes in a cut takes twice the disk.
