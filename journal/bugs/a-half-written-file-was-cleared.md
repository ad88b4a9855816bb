# A power cut cleared a log file that was left half written

**How it showed.** A program synced records to an image of ext4 on a loop device. We killed it, copied the image, and opened the copy after `e2fsck`.
On a small file system with no journal, 23 of 136 such cuts left damage, and all but one of those lost synced records. Before the ring, none of 240 did. With a journal, or with room to spare, none did.

**Cause.** The first ring (`1f6291ca`) wrote new bytes to their files at once, and synced those only when it was full. Inodes share blocks, so the ring's sync also wrote a file's inode, which named a block of extents that was not yet written. `e2fsck` then emptied the file.

**Fix.** New bytes stay in memory, and a file is synced as soon as it is written, as before the ring. None of 240 cuts lost anything. It also saves a write for each file and sync.

**Tests.** `onlyInTheRing` (`internal/node/wal`) fails if a file has unsynced bytes. The model of a disk has no metadata, which is why it missed this. The real cuts need root, and are not in the repository.

**Cost.** Up to 1 MiB of memory. After a kill the files lack their latest records, which only the ring has.

**Found by** its author, before any release.
