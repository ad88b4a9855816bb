# One word, written 100 times, changed every key (K9; N69 is open)

**How it showed.** The case `filler` was dropped when [version 3](../repeated-words.md) of the recipe failed it. All ten test texts lost every key.

**Cause.** Repeated words weigh most, and the run also filled the opening.

**Fix.** A run of 24 words with at most six different ones is dropped as it is read, for as long as it goes on, whatever its punctuation.
Such a run could never have given a key of words by itself, and it does not use up the 500 words that are read.

**Still open.** Seven words in turn, or a few dozen that are each written twice, give a copy new keys. No public recipe can stop that: a spammer tries each copy before he sends it.
[One attempt](edited-spam-escapes-more-often.md) passed the test, but would give hints to wanted letters for their footers.

**Cost.** On sa and pot, every figure of recall and of edits in docs/keys.md is unchanged, and no more ham matches.
A message took 0.23 ms, against 0.20, in one run each on a busy machine.

**Tests.** The cases `filler`, as it was, and `filler of several words, at either end`, of `TestTheseChangesLeaveEveryKeyAsItWas`.
`TestAKeyOutlastsWordsThatAreAddedTwice` is expected to fail.

**Attacked.** The restored case is the old one, word for word, and fails with the rule undone. Nothing was found beyond N69.

**Found by** a review of `2365766`.
