# Lookups waited for the disk (D10)

**How it showed.** With reads of `data/remembered` taking 3 s, so did the lookup of an item that was never listed. With reads as long as an epoch it never ended.

**Cause.** Each lookup of an unlisted item read a block of each file, under the store's lock, inside a loop that starts again when the epoch changes.

**Fix.** The files are read in a goroutine, with no lock, and after that loop. A lookup waits 0.2 s for it at most, and while any such read is overdue no other goes to the disk. A batch has 2 s in all.
An answer that lacks the files says `memory_unread`, so that it is not taken for "never listed". Its `status` never depended on them. Holding the notes in memory would take up to 256 MiB.

**Test.** `TestLookupsDoNotWaitForAHungDisk` (`internal/node/remember`).

**Cost.** A goroutine for each such lookup: recalling from one cached file takes 4.3 µs, and took 2.0. While the disk is slow, mail is not marked from memory.

**Attacked.** The waiting is gone, but the fix gave mail filters [a wrong answer](a-slow-disk-cleared-remembered-mail.md), now mended.

**Found by** a review of `2365766`.
