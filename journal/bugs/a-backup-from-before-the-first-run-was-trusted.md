# A backup from before the first run was trusted (W3)

**Found by** a model that tested storage on real processes, and had not written the code.

**How it showed.** A founder was restored from an archive made before it had ever run. It and three others then denied an item that it had helped to list.

**Cause.** The archive had the file `unused`, by which a member starts sound.

**Fix.** That file now names the inode of the key file, and when that was made, which no copy keeps. The time of its last change would not do: systemd changes the owner at the first start.

**Cost.** A founder whose folder was copied, or whose key an older release made, starts as one with an empty disk.

**A snapshot of the whole disk** still passed, and in virtual time the same four then denied the item. So a founder that gets an update from before its start, before it is first current, now takes that start for a reboot.
That costs a late founder the same wait as a restart. We first took it for a lost disk, but 34 founders who started over a minute were then not all ready in time.
If nobody in reach has any update, the snapshot is just a founder that has never run, which is D46.

**Tests.** `node.TestABackupFromBeforeTheFirstRunIsNotUnused` and `ambush.TestAFounderFromASnapshotBeforeItsFirstRunVouchesForNothing`.
