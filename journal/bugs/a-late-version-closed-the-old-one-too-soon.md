# A late version closed the old one too soon, and saved reports were lost (T22, T23)

**Tests:** `TestAReportThatWasSavedWithoutAJuryOutlivesALateVersion` (T22) and `TestAnEmptyDiskDeniesNoReportOfAVersionThatItHasNoUpdateOf` (T23), in `internal/lab/ambush`.

**How it showed.** Over half of the peers were gone, so no jury worked, but a committee still saved a report. Its holder went down, and the version that revived the network spread five epochs late. The report was in no tally (T22).
Or a version was one epoch late, an outage outlasted its handover, and an asker then lost its disk. Its tally of the oldest epoch was 0, and not stale (T23).

**Cause.** A peer took the old version's updates for the only sign that it had been at work past its time. Without any, it closed that version at the new one's first update: as a member it handed nothing over, and as an asker it did not ask.
But committees save while no jury works, and an empty disk is not given the oldest epoch's updates.

**Fix.** A peer that has no update of the oldest epoch that it keeps, keeps every version that may certify that epoch, and any that it was serving before it had the one in force (`Peer.keepTerms`).

**Cost.** Within 16 epochs of a roster change, a peer that is new, wiped or long away serves the earlier versions too, with their links, until the epoch ends. After an outage all do, for as many epochs as had no update.

**Found by** reading the fix for T18.
