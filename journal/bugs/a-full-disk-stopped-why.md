# A full disk stopped `why` (X317)

**Found by** a model that had not written the code.

**How it showed.** Once the disk was full and more mail had come, `why` answered 507 for a score that was on disk.

**Cause.** Each reader of a spool first wrote what waited, and failed if that did.

**Fix.** The lines that wait are read from memory, as the end of the part that will get them. To skip them would have made `watch` and `sweep` miss mail.

**Test.** `TestAllIsReadWhileNothingCanBeWritten` (`internal/node/spool`).
