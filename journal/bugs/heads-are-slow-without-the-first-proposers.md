# Heads are slow without the first proposers, or on a slow disk (U27): open

**Found by** [a test of paused proposers](twelve-paused-ranks-stopped-listing.md). A model that had not written the code measured it on real processes, at `32c8f12`.

**How it showed.** With the twelve proposers among 36 paused or killed, each other node said `stale` of unlisted items for 18 to 28 s a minute. A node whose syncs took 2 s did so for 34 to 39 s. The promise is 5 s.

**Cause, by reading.** Later ranks wait for `BareAfter` and then `Standby` before each head, which is longer than a firm head lasts. The slow disk's case is not traced.

**Not tried.** Let the last firm head's proposer go on at `Idle`, whatever its rank.

**Expected to fail:** `TestPeersStayCurrentWithoutTheFirstProposersOfHeads`, `TestAPeerWhoseSyncsTakeTwoSecondsStaysCurrent` (internal/lab/ambush).
