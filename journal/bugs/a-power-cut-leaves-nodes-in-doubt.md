# A power cut leaves nodes in doubt for four epochs (N85): open

**Test:** `TestPeersAreSoonCurrentAfterAPowerCutWhileAThirdAreSilent`, in `internal/lab/sim`, is **expected to fail**.

**How it showed.** The checker gave a restarted peer 10 s to catch up, and 5 s more. With [the fix for P7](old-disks-denied-listed-items.md) it gained an excuse for peers that doubt their lists.
Without that excuse, 2 of 40 soak seeds with two juries and a third of liars fail. In both, half of the peers restart at once. The test keeps the old limit.

**Cause.** It is the cost of that fix. A node cannot tell a silent liar from an honest peer that alone has a listing, nor its own disk from an old one. So it says `stale` of what it does not list.

**No fix was tried,** beyond the earlier rules in that entry. Each that ended the doubt sooner denied listed items.

**Found by** a second reading of the changes to the checker.
