# Liars who left and returned reached the bar

**Fixed.** **Found by** a model that had not written the code, with a random test of the rules, while it tried a mend of [W300](mail-of-a-dropped-member-listed-nothing.md). It was not shown on real processes.

**How it showed.** Liars left, joined and came back, and were never over a third of a version. Their claims alone made an entry `popular`.

**Cause.** A returner's old claims were allowed if it was a member in the jury's epoch. The entry could count in the epoch before its return, whose bar did not allow for it.

**Fix.** The bars of all the epochs in which the entry can count must allow for each holder.

**Test.** `rules.TestLiarsWhoComeAndGoNeverReachTheBar`.
