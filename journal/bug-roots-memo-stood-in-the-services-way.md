# A memo that root had written stood in the service's way until a reboot (R91)

**Test:** `TestARunByRootLeavesTheServiceItsMemo`, in `internal/authority/service`. It needs root.

**How it showed.** By reading, and then in the test. After `sudo tallyfold keygen` or a first run by root, the service could keep no [memo](bug-old-disk-forked-the-roster.md). So every restart was like a reboot: it waited for all the others,
and a lone authority did not notice that its disk had been rolled back.

**Cause.** The memo was named for the folder alone, and in `/dev/shm` nobody can replace another's file.

**Fix.** The name has the user too. Root reads and writes the memo of the folder's owner, so that a run by hand leaves none that is out of date.

**Cost.** The first start after this upgrade finds no memo, and is like a reboot. A former owner's memo stays until the next one.

**Found by** a tester, by reading.
