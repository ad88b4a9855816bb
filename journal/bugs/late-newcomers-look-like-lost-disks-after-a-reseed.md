# After a reseed, late newcomers look like lost disks (J102)

**Open.** `ambush.TestNewcomersThatStartOnlyAfterAReseedAreNoSignOfALoss` is expected to fail.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** A version adds six to five. A reseed begins before they start, from copied folders. All eleven are then ready, but every tally, of new items too, is stale for a window. Without the reseed none is.

**Cause.** `mayBeNew`, the fix of J94, knows only the newcomers of the very last version. So `judgeAbsence` takes the six for a majority that has lost its disks.

The test starts them 12 s apart. A first draft started them at once, and passed: the five found a loss there too, but the second version's keepers gave them their past back.

**No fix was tried.** A keeper could go by whether it has ever been level with that member. Or a folder that may be unused could say so, which would change the protocol.

[A new rule for absences](../judging-absences.md) was tried, and undone.
