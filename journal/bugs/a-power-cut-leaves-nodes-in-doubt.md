# A power cut leaves nodes in doubt for four epochs (N85): open

**Test:** `TestPeersAreSoonCurrentAfterAPowerCutWhileAThirdAreSilent`, in `internal/lab/sim`, is **expected to fail**.

**How it showed.** The checker gave a restarted peer 10 s to catch up, and 5 s more. With [the fix for P7](old-disks-denied-listed-items.md) it gained an excuse for peers that doubt their lists.
Without that excuse, 2 of 40 soak seeds with two juries and a third of liars fail. In both, half of the peers restart at once. The test keeps the old limit.

**Cause.** It is the cost of that fix. A node cannot tell a silent liar from an honest peer that alone has a listing, nor its own disk from an old one. So it says `stale` of what it does not list.

**No fix was tried,** beyond the earlier rules in that entry. Each that ended the doubt sooner denied listed items.

**Found by** a second reading of the changes to the checker.

**The soak can draw this.** In `tallylab soak --replay 88`, nine honest peers of 47 are wiped while all 15 liars are slow. That leaves 23 sound votes, and a firm head takes 24. The checker does not excuse that, so it reports `listed` and `stale`; no answer is wrong.
The seed passed at `e5818cad`, and a bisection named `7eec4cd8`. But it fails with that rule undone too, so we take it that a slow liar's vote used to come in time.
One thing there is not traced: for nine seconds after the heal, the wiped peers had the updates but no whole head. [It has been since](../heads-in-trouble.md#seed-88).

**Since then,** [two fixes](../an-ordinary-outage.md) were built, and each denied listed items.
