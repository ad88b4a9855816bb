# After an outage, the home under a late roster version gave a tally of 0 (T13)

**Test:** `TestALateVersionsHomeSignsNoLowCountWhileTheOldOneWaitsForItsLastMember`, in `internal/lab/ambush`.

**How it showed.** Reports were saved under one version, in an epoch that the next governs, since that had not spread. All then came back from backups, but for the holder and one signer, and the new version came.
Over half of the tallies of the next epoch were 0, and not stale.

**Cause.** The fix for [P27](a-home-from-backups-gave-a-low-tally.md) had a new home wait for the absent only in its version's first epoch. A late version takes over reports of later ones too.

**Fix.** After an outage, while some are absent, a member signs for no epoch up to the one after it first had its version. It knows that from its [notes in the log](catching-up-under-one-version-ended-doubt-under-another.md).
The old version's updates would not do: they may have been lost with the reports.

**Cost.** While a peer awaits the absent after an outage, under any version but the first, it also signs no tally of the oldest epoch that its log has whole; or with an empty disk, of any up to the one after its start.

**Found by** a tester, on real processes.
