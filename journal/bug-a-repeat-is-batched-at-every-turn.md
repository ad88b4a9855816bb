# A repeat is batched at every turn (N83): open

**Test:** `TestARepeatIsBatchedOnceForEachLink`, in `internal/lab/ambush`, is **expected to fail**. `TestARepeatIsBatchedOnlyAsARetry` holds what is so now.

**How it showed.** The first protocol batched a report that one link repeated for 20 s twice. The second batches it five times, and [the test was changed to suit](liars-second.md).

**Cause.** A retry is batched whenever it comes, since a mate may have kept the receipt. A liar on the path can make retries in the holder's name.
That costs bytes and signatures, and no count: the repeats are charged to the link, and mates log nothing for them.

**No fix was tried.** A member could batch a report once more for each link, and no more. An honest holder whose second receipt was lost would then need another path, or a fallback.

**Found by** bringing the retired tests back.
