# A roster version hides a loss that nobody has yet seen (Y69)

**Fixed in part.** `TestAVersionHidesNoLossOfKeepersThatAreOnlyJustBack` (internal/core/window) is expected to fail.

**Found by** a model that tested the fix of [H16](a-new-version-hid-a-loss.md) on real processes, and had not written it.

**How it showed.** Among 50 members, two committees of four lost their disks, and were back in the last epoch before a reseed. Then 3 to 8 of 24 saved reports had a tally of 0 that was not stale. If they were back two epochs sooner, those were stale.

**Cause.** A keeper notes no loss in a version's last epoch, nor of a partner that is silent.

**Fix.** A keeper notes losses until its version ends. In the last epoch, in which it had asked nobody, it goes on asking a partner that has restarted or lacks the past. In the last 4 s it forgets no loss, since a partner with a fast clock may have a past from its new mates.

**Cost.** In that epoch, an ask of each such partner every 1.5 s.

**What is left.** Members that catch up only after the version has begun. Noting silent partners was not tried: a mere cut over a roster change would then leave tallies stale for a whole window.

**Tests.** `TestAVersionHidesNoLossOfKeepersThatAreBackInTheEpochBeforeIt` and `TestWipesJustBeforeAVersionStopNoTallyIfNothingIsLost`.
