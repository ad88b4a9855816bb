# `sudo tallyfold install` left folders that the node could not write in (R82)

Test: `home.TestFoldersThatRootAddsBelongToTheNode`.

**How it showed.** A packaged node that had lost `rosters/` was mended as the guide says. At the next version it answered 507 to all mail, and advised freeing space.

**Cause.** Only keys were given to the folder's owner. The new `rosters/` was root's.

**Fix.** Every file and folder that root makes through `internal/node/disk` goes to the owner of the folder that it is in. The rule for keys alone is gone.

**Cost.** None.

**Found by** a tester, on real processes.
