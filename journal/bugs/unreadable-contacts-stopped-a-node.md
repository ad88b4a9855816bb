# An unreadable `authorities.json` stopped a node (D19)

**Found by** a tester who attacked the fix for R50, on real processes.

**How it showed.** With `EIO` on that file, `run` exited.

**Cause.** Only damaged contents were forgiven, not a failed read.

**Fix.** Any failure but a lack of permission is taken as a missing file.

**Cost.** None that we know of.

**Test.** `TestAnUnreadableDirectoryIsLearntAgain` in `internal/authority/remote`.
