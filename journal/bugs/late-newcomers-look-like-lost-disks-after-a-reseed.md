# After a reseed, late newcomers look like lost disks (J102)

**Fixed.** `ambush.TestNewcomersThatStartOnlyAfterAReseedAreNoSignOfALoss` shows it.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** A version adds six to five. A reseed begins before they start, from copied folders. All eleven are then ready, but every tally, of new items too, is stale for a window. Without the reseed none is.

**Cause.** `mayBeNew`, the fix of J94, knows only the newcomers of the very last version. So `judgeAbsence` takes the six for a majority that has lost its disks.

The test starts them 12 s apart. A first draft started them at once, and passed: the five found a loss there too, but the second version's keepers gave them their past back.

**Fix** (`window/absence.go`). The log notes the lowest id of a newcomer that the keeper has never seen with the past. Members from that id on count as having lost nothing, whatever versions have passed, unless a known mate has lost its disk too. On real processes all tallies are now right.

**A wrong guess.** We first went by the last epoch in which the keeper was caught up. But the second version's keeper moved that on as soon as one newcomer had started, and the third's then found six lost disks.

**Cost.** A number in the log's note. While one newcomer never starts, later ones stay newcomers too (H16). If a known member loses its disk just as a majority of newcomers first start from copies, tallies are stale for a window.
