# A node denied a saved report in the last seconds of its life (K39)

Test: `api.TestAReportThatHasJustExpiredIsNotDenied`.

**How it showed.** The other nodes paused for 2.5 s as epoch 7 began. Asked for a saved report that counted in epoch 3, the holder said that it had none, with `epoch: 6` and `stale: false`. By that epoch it was still kept.

**Cause.** Reports are dropped by the clock, so that a node which is cut off does not hoard them. The epoch of answers waits for a checkpoint, for up to 9 s.

**Fix.** In between, such a 404 says `stale`. Members already gave no tally of that epoch.

**Cost.** None.

**Found by** a tester, on real processes.
