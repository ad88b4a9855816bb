# Reports that met after a cut and restarts listed nothing (Y22)

**Fixed.**

**Found by** a model that tested [late proofs](../late-proofs.md), and had not written them. Those had caused it, since holders no longer renew what is saved.

**How it showed.** Three reports were saved on each side of a cut, and all members restarted in turn before the heal. The tally was 6, and the item was never listed.

**Cause.** A member made no debt of reports from before its start. Otherwise one that refills its disk would prove a week's items again.

**Fix.** It does so for the epochs in which it was running, if its log is whole and the roster version is the same. A report of those that is new to it has been held up.

**What remains.** Such reports make no debt if, before the heal, every honest keeper has restarted and a new roster version has begun too. Their [holders then renew them](a-restart-forgot-that-a-receipt-came-in-a-cut.md).

**Test.** `TestReportsThatWereSavedOnBothSidesOfASplitAreListed` (internal/lab/ambush).

**Cost.** If most jurors restart during a cut, what the larger side listed in it may be listed once more after the heal.
