# Twelve paused ranks stopped all listing

**How it showed.** Among 36 real nodes whose first twelve proposers were paused, nothing was listed in 15 s, and all said `stale`. It began with `c890d2a9`.

**Cause.** Heads then come eight seconds apart, and jurors propose nothing from 4.5 s after one. Each such gap began their waits again, and the thirteenth rank's is 4.6 s.

**Fix.** Waits only stand still meanwhile. That alone listed after 15.1 s. So a late rank that makes a pulse, before its jury has listed anything, also takes the lead.

**Test.** `TestNoProposersCanStopTheRest` (`e2e/outside`). It had failed in every run, and passed three of three.

Those heads were [made quicker later](heads-are-slow-without-the-first-proposers.md).

**Found by** that test, before any release.
