# A memo that root had written stood in the service's way until a reboot (R91, R95)

**Test:** `TestARunByRootLeavesTheServiceItsMemo`, in `internal/authority/service`. It needs root.

**How it showed.** By reading, and then in the test. After `sudo tallyfold keygen` or a first run by root, the service could keep no [memo](old-disk-forked-the-roster.md). So every restart was like a reboot: it waited for all the others,
and a lone authority did not notice that its disk had been rolled back.

**Cause.** The memo was named for the folder alone, and in `/dev/shm` nobody can replace another's file.

**Fix.** The name has the user too. Root reads and writes the memo of the folder's owner, so that a run by hand leaves none that is out of date.

**On the way** (R95, found by a tester of this fix). A memo that was left under another name kept an old mark, and vouched for a snapshot from before the upgrade or the change of owner: real authorities signed two rosters of one version. Or it made an intact folder seem a copy.
Now whoever writes a memo removes the folder's others if it may, and a memo counts for nothing once another is later. Test: `TestAMemoUnderAnotherNameVouchesForNoSnapshot`.
An earlier program does not look, so it can still be misled by a memo of root's that the service could not remove.

**Cost.** The first start after this upgrade finds no memo, and is like a reboot. So is the next start after any user has left a file with such a name.

**Found by** a tester, by reading.
