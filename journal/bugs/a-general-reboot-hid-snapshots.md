# A general reboot hid a return to snapshots (P5)

**Narrowed.** [Its story](members-signed-low-counts.md) began in the old plane. A model that had not written the code pointed out that no tally is owed after a power cut of more than a third.

All keepers were booted from snapshots of whole disks. The tally lacked a saved report, and was not stale.

**Cause.** Doubts were ignored once all members were heard. Each then sees just what it would after a power cut.

**Fix.** That no longer holds where most of the committee have rebooted. Only over a third that have stayed can lift such a doubt, or the operator, by one start with `trust_disk`. `status` and `doctor` say so.

We first thought of dropping the rule for all who are heard. But a loss casts a doubt too, so founders with copied folders would never have signed.

**Cost.** After a power cut of two thirds of a committee, its tallies are stale until operators act, or for a window. Lookups, receipts and readiness come back as before. The same goes for containers that do not share the host's `/dev/shm`, when most restart together.

**What remains.** Disks that are rolled back with no reboot and no other sign look like a mere restart: `TestSignersThatAllFailBackSignNoLowCount` is expected to fail. And if over a third stayed, and noticed no cut although they lack the report, they lift the doubt of the rest. At first any who had been away did so: see [Q400](a-rolled-back-majority-was-mended.md), whose fix costs tallies from half of a committee on.

**Tests.** `TestKeepersThatAreAllRebootedFromSnapshotsSignNoLowCount`. Five scenes wanted tallies back after a general reboot. They now want them back after the operators' word, and none low before it:
`TestTalliesAreBackSecondsAfterOperatorsHaveVouchedForAPowerCut`, `TestAGeneralPowerCutCostsSecondsUnlessMostDisksMayBeSnapshots`, `TestARebootedKeeperDoesNotVouchForItself`, `TestSnapshotsOfAMajorityVouchForNothingWhileTheRestAreAway`, and one of `TestAllSignAgainWhereNoReportIsLost`.
