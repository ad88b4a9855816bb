# Two liars kept any peers stale, with short messages that honest peers carried (A1)

**Tests:** `TestShortMessagesThatOthersCarryMakeNobodyStale` and `TestWhatALinkCarriesForLiarsCrowdsOutNobodyElse`, in `internal/lab/ambush`.

**How it showed.** Two liars each gave an honest peer 520 short probes for a victim. On 12 real processes, four victims
answered `stale` in 49 of 52 lookups, and nobody was banned.

**Cause.** A tick reads 1,024 short messages from a link. Past that it dropped the rest of the frame, votes and heartbeats
included, and was no longer level with that neighbour. It counted what the neighbour only carried as the neighbour's own.

**Fix.** Routed messages are counted apart. Those over the limit are skipped, and the frame goes on. That alone would let
liars crowd the honest holders' probes out of the same link, so each lane still has 16 read beyond the limit.
Bans of single origins, which a liar on a path can make up, are now capped too.

**Not taken.** A least price for each carried message: one that kept a carrier under the limit would leave too little for honest probes.

**Cost.** A lying neighbour's frame of short routed messages is now decoded to its end, and not only to its 1,024th.

**Found by** a review of `2365766`.
