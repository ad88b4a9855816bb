# Old reports that came after a renewal woke no prover

**Fixed.**

**Found by** a model that tested the core, and had not written it, by reading. We showed it only in a unit test.

**How it showed.** A member had a renewal of an item, and then took three older reports of it from a partner, as a new committee does. Its prover was told nothing.

**Cause.** The window keeps a renewal under its original's date. So the keeper saw four old reports, and no fresh one.

**Fix.** The keeper asks the member for the latest epoch of any item that has enough holders.

**Test.** `TestOldReportsThatComeAfterARenewalCompleteACountOfItsEpoch` (internal/core/window).

**Cost.** A few lookups for each report of such an item.
