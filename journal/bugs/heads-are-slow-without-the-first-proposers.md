# Heads are slow without the first proposers, or on a slow disk (U27)

**Found by** [a test of paused proposers](twelve-paused-ranks-stopped-listing.md). A model that had not written the code measured it on real processes, at `32c8f12`.

**How it showed.** With the twelve proposers among 36 paused or killed, each other node said `stale` of unlisted items for 18 to 28 s a minute. A node whose syncs took 2 s did so for 34 to 39 s. The promise is 5 s.

**Causes.** Later ranks waited for `BareAfter` and then `Standby` before each head, which is longer than a firm head lasts.
And an update that comes during one sync waits for the next too, so for up to 4 s. After 3 s the node was stale.

**Fix.** Once a later rank has made a head, it and those after it wait as the second rank and those after it do. While syncs keep ending, an update may wait until another node could show it: 5.5 s, or less where epochs are under 14 s. A disk that hangs shows after 3 s, as before.

**On real processes,** one run each: with the proposers paused no node was stale. The slow disk still gave 11.2 s a minute, though its ambush passed: the file `mark` was synced every 10 s within a sync of the log, which then took 4 s.
Unless `trust_disk` is set, that is now done aside, and waited for only once it has taken 4 s. The node was then stale for 1.0 s.

**Cost.** A node on a slow disk may show a count that is 2.5 s older. The first head after twelve ranks are lost, in each epoch, is as late as ever.

**Tests.** `TestPeersStayCurrentWithoutTheFirstProposersOfHeads`, `TestAPeerWhoseSyncsTakeTwoSecondsStaysCurrent` (internal/lab/ambush), and `mark.TestOnlyAnExactMarkWaitsForASlowSync`.
