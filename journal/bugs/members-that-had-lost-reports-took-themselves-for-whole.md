# Members that had lost reports took themselves for whole (B4, U8, P5 = H11, W1, H16, O15, B9)

**Found by** five models that tested restores, storage, membership, the journal's suspects and a record of requests, on real processes. None had written the code.

**How it showed.** Each time, a current and signed tally was 0 for saved reports.

| id | after | cause |
|---|---|---|
| B4 | all five were restored from backups older than the roster version | the doubt covered only the versions that the backup knew of |
| U8, H11 | one of seven, or four of five, came back from snapshots of whole disks, while the other signers were away | a snapshot has the mark too, so the member believed its own note that it was whole |
| W1 | three of five lost the window's files | the mark left those files out |
| H16, O15 | a home and its twin were wiped; or every member was replaced | keepers that were level with all their mates had caught up, however empty those were |

**Fix.**

- The doubt after a restore goes by epochs alone.
- The mark has the length of the window's files. It also names a memo in `/dev/shm`: an empty file, whose time is that of the latest mark. An older mark is a snapshot. With no memo the machine was rebooted, and the member vouches for nothing until it has caught up.
- A keeper that has lost its reports also lacks *the past*, and gets that only from one that has it. Until then, or for a window, it is ready but signs no count, unless the item's twin may have refilled it.
- A copy whose mark matches the memo has lost nothing, and is not doubted. That ends B9, in which four moved folders waited for one absent member, for moves within a machine. Between machines the wait stays, and the status names whom it is for.

The trial patch took every restart for a restore. With the memo only a reboot is.

**Cost.** One system call for each sync, a bit in a page, and a number in a note. After a whole committee is rebooted, tallies are stale for up to five epochs, and for as long as one of it is away.
After all members are restored they are stale for a window. The node's unit no longer has `RemoveIPC`.

**What is left.** P5: if all keepers are rebooted from snapshots, every byte is as after a power cut in a network that never had the report. The only safe answer would be a week of stale tallies after each power cut.
We tried that, by having a rebooted keeper lack the past. The marked test passed. But with all seven back from a mere power cut, none would sign, where promise 3 needs a count; and with two rebooted and two away, three signed where five had. So it stays out.
H16: a new version [ended the doubt](a-new-version-hid-a-loss.md).
A network of version 1 whose members all lose their marks with their data also takes itself for new. At first so did one that had its marks, or was under version 2 (J24, found by a model that attacked the fix; `ambush.TestMembersThatAreAllWipedAreNoNewNetwork`).

**H11's script** waits for a tally that is not stale while the only member with the report stays away. That tally could only be wrong, so the script now ends undecided.

**Tests.** `ambush.TestBackupsFromBeforeAVersionSignNoLowCountUnderIt` and `TestAHomeThatAllComesBackFromSnapshotsSignsNoLowCount`; those in `core/window/whole_test.go`; `mark.TestTheWindowsFilesAreMarkedToo` and `TestASnapshotIsNoticedUnlessTheMachineWasRebooted`; `health.TestAWaitNamesWhomItIsFor`.
