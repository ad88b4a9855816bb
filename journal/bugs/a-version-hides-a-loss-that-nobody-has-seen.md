# A roster version hides a loss that nobody has yet seen (Y69)

**Open.** `TestAVersionHidesNoLossOfKeepersThatAreOnlyJustBack` (internal/core/window) is expected to fail.

**Found by** a model that tested the fix of [H16](a-new-version-hid-a-loss.md) on real processes, and had not written it.

**How it showed.** Among 50 members, two committees of four lost their disks, and were back in the last epoch before a reseed. Then 3 to 8 of 24 saved reports had a tally of 0 that was not stale. If they were back two epochs sooner, those were stale.

**Cause.** By reading: a keeper notes no loss in a version's last epoch, nor of a partner that is silent.

**Fix.** None has been tried.
