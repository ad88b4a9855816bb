# A repeat was batched at every turn (N83)

**Tests:** `TestARepeatIsBatchedOnceForEachLink` and `TestARepeatIsBatchedOnlyAsARetry`, in `internal/lab/ambush`.

**How it showed.** The first protocol batched a report that one link repeated for 20 s twice. The second batched it five times, and [the test was changed to suit](../liars-second.md). It now allows one batch for the retries.

**Cause.** A retry was batched whenever it came, since a mate may have kept the receipt. A liar on the path can make retries in the holder's name.
That cost bytes and signatures, and no count: the repeats are charged to the link, and mates log nothing for them.

**Fix.** Once a member has sent a receipt for a retry that a link carried, it batches no more of that link's for that report, for half an epoch. A retry that comes straight from its holder is always batched.

**Not taken.** Counting batches, and not receipts: a holder whose retries came while the committee had no majority would have used up every path by the time that it had one.
And once for good: a holder that lost its receipts would never be told `saved`.

**Cost.** A holder that has lost the receipts for its retries on every path, and at every fallback, waits up to half an epoch for another. A member remembers each such retry for that long, which its rate of batching bounds.

**Found by** bringing the retired tests back.
