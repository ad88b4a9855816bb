# "Allow sender" lost lines, and made a private list public (M13)

**How it showed.** Of 200 lines that a script appended while the API added others, 56 were left. A file of mode 600 became 644.

**Cause.** An addition read the file and replaced it.

**Fix.** It appends. If the disk fills midway, the half line is cut off again.
A file that the node may not write, as after `sudo tee`, must still be replaced, once. The copy is private unless the file was public, and whatever
reaches the old file in the next half second is carried over.

**What remains.** A program that holds root's file open for longer than that, across that one addition, writes to a file that is gone.

**Cost.** The first addition to a file of root's takes half a second.

**Tests.** `TestAnAdditionLosesNoLineThatIsAppendedMeanwhile`, `TestAnAdditionLeavesAPrivateListPrivate` and `TestTakingOverRootsListLosesNoLineAndShowsItToNobody` in `internal/mail/allow`.
