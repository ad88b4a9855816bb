# An authority's backup by hard links passed for the original (R90)

**Test:** `TestABackupByHardLinksIsACopyThoughItIsPutBackFileByFile`, in `internal/authority/service`. It needs root.

**How it showed.** An operator keeps a copy with `cp -al`, and then gives the folder to the service's user. Version 2 is signed. After a reboot the copy's files are moved back into the same folder, and the authority signs another version 2. With four real authorities that all did so, half of the peers had each.

**Cause.** [A witness that has only changed hands](restored-authorities-vouched-for-each-other.md) is no sign of a copy, and is known by its time of birth. A hard link kept the very file alive after the authority had removed it.

**Fix.** The witness is an empty folder, which cannot be linked: a backup has another, born later. An earlier program's witness is a file, and is not excused for a change of owner.
Spoiling the old file through its link was considered, but misses one that the operator has deleted.

**Cost.** Deleting the witness by hand takes `rm -r`. A folder that changes hands before its first run with this program is taken for a copy.

**Found by** a tester of the fix for R89.
