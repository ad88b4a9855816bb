# A run with sudo kept the service from starting (O7)

**Found by** a model that tested the operator's tools on real processes, and had not written the code.

**How it showed.** After a second `sudo tallyfold follow`, the service could not open its log.

**Cause.** Files that are written whole were given to the folder's owner. Those that are written in place stayed root's: the log, the ring, the spools, the mark and the lock.

**Fix.** All of those are made by `disk.OpenOrMake`, which gives them to the owner too.

**Cost.** None.

**Test.** `node.TestANodeThatRootRunsLeavesAllToTheFoldersOwner`, which needs root.
