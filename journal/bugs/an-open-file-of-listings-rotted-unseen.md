# A file of past listings that rotted while it was open gave wrong answers (D73)

**How it showed.** In a test, a byte changed in a `.listed` file under a running store. That cleared the listed mail, and gave other nodes pages without its note, until a restart.

**Cause.** A file's checksum was checked only when it was opened or merged, and only the newest is merged.

**Fix.** On opening a file the store keeps a checksum of each block, and checks each that it reads. A bad one makes the lookup `stale`. The next flush then finds the file damaged, and [its notes are fetched again](a-damaged-file-of-listings-was-not-fetched.md).

**Test.** `TestAFileThatRotsWhileItIsOpenDeniesNothing`, in `internal/node/remember`.

**Cost.** Up to 350 KB of memory, and a CRC of 3 KB for each file in a lookup. The format is the same.

**Found by** reading the code.
