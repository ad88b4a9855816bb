# A count that was completed in a split needed its last holder (W8)

**Fixed.**

**Found by** a model that tested storage and the window, and had not written the code.

**How it showed.** Three of 24 relays saved an item. In an even split of seven epochs a fourth saved it too, and then lost its disk or stayed down. After the heal the tally was 4, and the item was never listed.

**Cause.** A proof needs a fresh report. Only the holder could make one, by renewing its own.

**Fix.** The committee keeps the proof as [a debt](../late-proofs.md). Old reports that meet only after the heal, through the window's keepers, make one too.

**What remains.** See [Y22](restarts-in-a-cut-kept-saved-reports-apart.md).

**Tests.** `TestSavedReportsAreListedHoweverLateAJuryWorks`, `TestReportsThatWereSavedOnBothSidesOfASplitAreListed` (internal/lab/ambush).

**Cost.** A member that was cut off offers the items that were listed meanwhile, in up to eight epochs, and the other jurors ignore them.
