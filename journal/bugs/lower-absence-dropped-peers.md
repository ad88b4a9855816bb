# Lowering `absence` dropped most honest peers (R10)

Tests: `service.TestLoweringAbsenceDropsNoPeerThatChecksIn`, `registry.TestLoweringAbsenceStillDropsThoseWhoHaveGone`.

**How it showed.** From 72h to 1h, the next version dropped 4,985 of 6,000 honest peers, none of which had missed a check-in.

**Cause.** Peers wait for as long as they were last told to, and that silence was judged by the new setting.

**Fix.** `attendance.json` keeps the setting, and the longest wait that was given under it. When the setting falls, every peer's silence begins anew at the end of that wait.
All begin together, so that an authority that is cut off meanwhile still sees that it is, before anyone is absent.

**Cost.** Peers that have gone are dropped only after the old wait and the new `absence`: at most ten hours in that example, and about one in a small network.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
