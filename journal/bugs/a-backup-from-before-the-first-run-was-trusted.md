# A backup from before the first run was trusted (W3)

**Found by** a model that tested storage on real processes, and had not written the code.

**How it showed.** A founder was restored from an archive made before it had ever run. It and three others then denied an item that it had helped to list.

**Cause.** The archive had the file `unused`, by which a member starts sound.

**Fix.** That file now names the inode of the key file, and when that was made, which no copy keeps. The time of its last change would not do: systemd changes the owner at the first start.

**Cost.** A founder whose folder was copied, or whose key an older release made, starts as one with an empty disk. A snapshot of the whole disk from before the first run still passes.

**Test.** `node.TestABackupFromBeforeTheFirstRunIsNotUnused`.
