# "Allow sender" lost lines, and made a private list public (M13)

**How it showed.** Of 200 lines that a script appended while the API added others, 56 were left. A file of mode 600 became 644.

**Cause.** An addition read the file and replaced it.

**Fix.** It appends. If the disk fills midway, the half line is cut off again.
A file that the node may not write was at first replaced by a copy, with half a second's grace for other writers. A slower one still lost his line.
So no file is ever replaced. The node makes an empty list when it starts, which stays its own under `sudo tee -a` or an editor.

**Cost.** If the operator puts a file of root's in its place, an addition fails, and says to use `chown` or to add the line by hand.

**Tests.** `TestAnAdditionLosesNoLineThatIsAppendedMeanwhile`, `TestAnAdditionLeavesAPrivateListPrivate` and `TestAListThatTheNodeMayNotWriteLosesNoLineAndIsShownToNobody` in `internal/mail/allow`;
`TestANodeMakesItsOwnAllowList` in `internal/node`.

**Attacked.** As a user who may not write the file, with a writer that held it open: his line was lost. Mended as above.

**Found by** a review of `2365766`.
