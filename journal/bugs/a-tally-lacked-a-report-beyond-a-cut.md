# A tally lacked a report that was saved beyond a cut (P16)

**Narrowed.** `TestATallyHasAReportWhoseHonestKeepersAreDown` is expected to fail.
**Test** of what is mended: `TestAHolderThatIsCutOffTakesNoFallbacksReceipt`. Both are in `internal/lab/ambush`.

**How it showed.** Nobody lied. A committee was cut off for 28 s. A holder in it was told `saved` by that same committee, as the item's fallback.
For the rest of the cut the home gave tallies of 0 that were not stale. Nothing was lost after the heal.

**Cause.** Any of six committees can save a report, and a tally needs a majority of the home alone.

**Fix.** A holder that does not hear most of its neighbours takes only a home's receipts. If the home is on its side, the other side's tallies are stale.
Having members sign nothing while they are cut off would have stopped homes that have a bare majority.

**Cost.** Such a holder's report stays `pending` until the heal, unless its home is with it and signs for it apart from any fallback's reports.

**What remains.** A report that a fallback saved before the cut, or in its first 4.5 s, and that has yet to reach the home. And one that liars and a few honest members of the home saved, if those few and the holder then go down.
In both cases the asker hears just what it would if there were no report, and the same peers were down. To be stale then is to be stale whenever
any of six committees lacks a majority, or a quarter of the home is silent. A third of the peers could make nearly every tally stale for good.

**Found by** the promise check.
