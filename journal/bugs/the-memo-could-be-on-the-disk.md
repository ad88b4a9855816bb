# With no `/dev/shm`, an authority's memo could be on its disk (R56)

Test: `service.TestNoFolderIsMadeForTheMemo`.

**How it showed.** By reading. Run as root where there is no `/dev/shm`, as in a chroot, a service made that folder. A snapshot would then have the memo, and pass for the latest state.
The tests also left memos in `/dev/shm`, and some needed it.

**Cause.** The memo was written like any other file, along with its folder.

**Fix.** No folder is made. `TALLYFOLD_MEMO_DIR` names another, which the tests use.

**Limit.** Nothing checks that a folder which exists is in memory.

**Cost.** None.

**Found by** a review of the fix for R12.
