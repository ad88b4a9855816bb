# One liar can raise the census (A40, P40)

**Tests:** `TestOneLiarsCensusDoesNotLetBothSidesOfAChosenSplitVote` and `TestOneLiarsCensusDoesNotLetAMinorityVouchForOldDisks`, in `internal/lab/ambush`. Both are expected to fail.

**How it showed.** One peer's heartbeats said that every committee was present and sure. It told no other lie.
On the smaller side of a chosen split of 72 peers, that brought back [A29](the-halves-of-a-chosen-split-deny-each-others-listings.md): 32 denied what 26 listed (A40).
After a cut and an outage among 84, it brought back [P33](old-disks-denied-listed-items.md): one denied what it had listed (P40).

**Cause.** Figures are unsigned, and a peer passes on the highest that it hears. That is what keeps liars from lowering the count.

**What was tried.** Believing only a figure that several neighbours give.

- With two, both tests pass, and two liars would do what one does now. But where 558 of 900 peers were up, none found a majority (`TestALargeNetworkCountsASample`). Promise 1 is owed there.
- With over a third of them, which liars cannot be, no figure leaves its committee: a peer has too few neighbours in any other. Networks of 72 and 84 peers did not start.

**What is left to try.** Have each peer sign, every few seconds, that it is present and whether it is sure, and count those. That is a new kind of traffic, which grows with the network.
Liars could then add only themselves, which is [A6](peers-behind-liars-denied-listed-items.md).

**Found by** the reviews of the fixes for A29 and P33.

## Since then

**Fixed** by [witnessed heads](../heads.md), which replace the census.
