# After a late version, a newcomer gave a count of 0 for saved reports (T15)

**Tests:** `TestANewcomerDeniesNoReportThatWasSavedBeforeItsVersionSpread` and `TestANewcomerCountsItsSecondEpoch`, in `internal/lab/ambush`.

**How it showed.** A version spread some seconds into its first epoch, in which reports had been saved under the old one. Their holder, home and twin were then down for three epochs.
An old member's tallies of the next epoch were 1. The newcomer's were 0, and not stale.

**Cause.** A newcomer [refuses its first epoch](a-newcomer-counted-what-was-never-handed-over.md). But an epoch that was worked under both versions passed for wholly the new one's.

**Fix.** At first it refused the next epoch too, if the first update of its version was from over 2 s into an epoch. That left two holes, and [it now asks the old committees](a-newcomer-could-not-tell-that-its-version-was-late.md) instead.

**Found by** a tester of the fix for T11, on real processes.
