# One sound witness too few leaves peers stale (U19): open

**Found by** [the third soak](../long-soak-third.md), in seeds 8300796, 8301476 and 8310321.

**How it shows.** All three still fail under protocol 7. In the first, all 21 honest peers are stale, some for 39 s of a minute, and none of eight items is listed in time. In the others, six and four peers are stale for 8 to 13 s.

**Cause,** as traced then. A fifth restart or are wiped, and liars give no votes. One witness too few is sound, so only bare heads come. That is [N85](a-power-cut-leaves-nodes-in-doubt.md), but the promises excuse it only from one more peer on. The late listings are not traced.

**No fix was tried.**

**Expected to fail:** `TestTheSeedWithOneSoundWitnessTooFew` (internal/lab/sim).
