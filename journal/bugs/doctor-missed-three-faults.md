# `doctor` missed three faults, and made one up (D80)

**How it showed.** It found nothing wrong with a node whose mail was `stale` for an unreadable file of past listings, or for a long fetch of them. It passed a `data/` with two logs mixed, with which no node starts. And it failed a disk mounted on `data/` for root's `lost+found`.

**Cause.** The status did not have the first two. `doctor` checked the log's names one at a time, and took any folder of another user's for the node's.

**Fix.** The status warns of both, and so `doctor` does. It checks the names together, and skips `lost+found`.

**Tests.** `TestAFetchThatKeepsMailStaleIsShownUntilItEnds` (`internal/node/remember`), `TestDoubtsOfPastListingsAreWarnedOf` (`internal/node/health`), `TestEachAilmentIsFoundWithItsFix`, and `TestAMountedDisksOwnFolderIsNoFault`, which takes root (`internal/node/doctor`).

**Cost.** None known.

**Found by** testers.
