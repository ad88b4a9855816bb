# A passing read error deleted remembered listings (D6)

**How it showed.** One `EMFILE` at a start deleted 1,800 of 2,700 listings. One failed read in a flush overwrote a file of 900 with the one new note, and logged nothing.

**Cause.** Every error was taken for damage. And a folder that could not be listed was taken for empty, so the next flush overwrote the first file.

**Fix.** A file is given up only for a wrong checksum or length. One that cannot be read keeps its place and its number, is tried again at each flush, and goes in its turn when the budget is used up.
New notes then begin a new file. Refusing to flush until it could be read, as a first trial did, would let one bad sector stop all remembering. Nothing is written while the folder cannot be listed.

**Tests.** `TestASoundFileSurvivesAPassingErrorAtTheStart`, `TestASoundFileSurvivesAPassingErrorInAFlush`, `TestAFileThatCouldNotBeReadIsNeitherOverwrittenNorGivenUp` (`internal/node/remember`).

**Cost.** While a file is unread, lookups say `memory_unread`.

**Attacked.** It held, and its tests fail without it. A file that could never be read would have left lookups in doubt for good; it now stops counting seven days after it was written.

**Found by** a review of `2365766`.
