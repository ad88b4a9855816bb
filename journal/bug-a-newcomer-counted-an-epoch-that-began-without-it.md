# After a late version, a newcomer gave a count of 0 for saved reports (T15, T18)

**Tests:** `TestANewcomerDeniesNoReportThatWasSavedBeforeItsVersionSpread` and `TestANewcomerCountsItsSecondEpoch`, in `internal/lab/ambush`. T18 is open: `TestANewcomerDeniesNoReportThoughItsVersionWasOnlyAMomentLate`.

**How it showed.** A version spread some seconds into its first epoch, in which reports had been saved under the old one. Their holder, home and twin were then down for three epochs.
An old member's tallies of the next epoch were 1. The newcomer's were 0, and not stale.

**Cause.** A newcomer [refuses its first epoch](bug-a-newcomer-counted-what-was-never-handed-over.md). But an epoch that was worked under both versions passed for wholly the new one's.

**Fix.** If the first update of its version is from over 2 s into an epoch, it refuses the next epoch too (`Peer.missedStartOf`). A jury that is in time makes a checkpoint at once.

**Cost.** A first update that is slow for any other reason has the same effect, and a client must then ask an older member. `e2e/rosterchange` does so after that refusal, from a member in its second epoch alone.

**Still open (T18).** A version that is under 2 s late looks like one in time, as clocks may differ by that much.
What is left to try is to refuse the second epoch always. That costs every newcomer an epoch of tallies, and has not been tried.

**Found by** a tester of the fix for T11, on real processes. T18 was found by reading the fix.
