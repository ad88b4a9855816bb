# After the threshold was raised, the old jury listed rare items (T25, T42)

**Test:** `TestAnOldJuryListsByTheThresholdInForce`, in `internal/lab/ambush`.

**How it showed.** Nobody lied. Where claims are drawn, a version raised the threshold from 4 to 10. For two epochs, new items with 4 holders were still listed.

**Cause.** Holders [copy their claims back](drawn-claims-did-not-meet-after-a-late-version.md) to the old committees, which proved them by the old threshold. The old jury checked sources and holders against the version in force, but not the count.

**Fix.** An old juror hears a proof only if it reaches the threshold of the version that governs its epoch (`Version.Least`). Old members put that many reports in a first proof.
Without that they would send the shortest for ever, and an item whose claims only they have together would not be listed.

A juror that was offered a choice of holders still requested only the old number, and then refused that proof (T42). So loud liars who joined such an item could keep it off the list; that much is by reading.
It now chooses as for a recount, and no fewer than the threshold takes (`TestAnOldJurorChoosesAsManyHoldersAsARaisedThresholdTakes`, in `internal/core/juror`).

**Cost.** Such a first proof is longer, and waits with the recounts.

**Found by** a tester, on real processes; T42 by reading.
