# After an outage, a newcomer gave a count of 0 for saved reports (T11)

**Test:** `TestANewcomerDeniesNoReportThatWasNeverHandedOver`, in `internal/lab/ambush`.

**How it showed.** Reports were saved in the epoch before a newcomer's first, and the network was then off for two epochs. No disk was lost. Old members' tallies had the reports. The newcomer's were 0, and not stale.

**Cause.** A newcomer has no links under the old version, so it asks only the new committees. It took the end of its first epoch to mean that the old ones had handed their reports over.
They do so only while they run, and while the reports' epoch is open.

**Fix.** A newcomer refuses the tallies of its first epoch for good, as it did where claims are drawn. Nothing that it can see shows a handover to be whole: an outage of only the old keepers and the holder is enough.

**Cost.** A client must ask an older member for that one epoch. `TestANewcomersReportsMeetThoseSavedBefore` now does so, with its questions to the old committees dropped, and so does `e2e/rosterchange`.
That alone let `e2e/rosterchange` pass with no handover at all, as a reviewer showed. It now also demands that a member of the new home signs the whole count.

**Found by** a tester, on real processes.
