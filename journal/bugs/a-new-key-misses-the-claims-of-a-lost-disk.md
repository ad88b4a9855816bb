# A new key misses the claims of a lost disk (U261)

**Open.** **Found by** a model that had not written the code, with the window check's `rosters departures` and seed 442.

**How it showed.** A member was wiped in epoch 14, and changed its key in epoch 38. From 13 epochs later, 46 campaigns that needed its earlier claims were not listed by a further copy. Those claims were still in every tally.

**Cause.** The claims of a replaced key soon list nothing, since anybody may hold that key. So a peer signs its own rows anew. A wiped peer gets back only what it keeps or carries for others, and those rows are not its own.

**Rejected on paper.** It could sign anew every row that bears its name and its old key's signature. But a thief of that key can put such rows on its shelves, with any date, and the new key would make those count for a window. That is what the rule is there to prevent.
It would also mend little beyond 32 members, where a peer gets back only a part of its claims.

**Test.** `TestAClaimListsAfterItsHolderHasLostItsDiskAndChangedItsKey` is expected to fail.
