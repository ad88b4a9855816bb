# A congested holder's reports did not reach a fallback in time (L40, L41)

Tests, in `internal/lab/ambush`: `TestACongestedHolderFollowsItsFailedKeepersWithinAnEpoch` and `TestAHolderWithSlowLinksRetriesAboutAsSoonAsOthers`.

**How it showed.** Six of 48 real nodes had a queue of 0.85 s on their lines, and an item's home and twin were killed. None of the 18 items with such a relay's saved report was ever listed (L40).
Of 18 that such a relay got afterwards, 12 never were (L41). Epochs were 20 s.

**Cause.** Two rules for [L3](late-batches-multiplied.md). A congested holder made one round an epoch, and it takes two to see a failure. And it put off its first retry by a whole stretched wait.

**Fix.** The first rule is gone. The second holds only for a peer that has lately been overloaded. The same case then listed all its items.

**Not taken.** To keep both for an overloaded peer also passed that case, and L3's test. But such a peer's saved reports could still be lost.

**Cost.** L3's test fails again, by one late count.

**Found by** a tester of the fix for L3, on real processes.
