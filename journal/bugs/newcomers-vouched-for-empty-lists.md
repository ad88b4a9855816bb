# Newcomers vouched for each other's empty lists (D45, D46)

**Fixed** for newcomers (D45), and for late founders where nobody lies. **Open** with liars (D46).

**How it showed.** Six members admitted seven in one roster version, listed some items, and went down. The seven then started. All said `not_popular` of those items, and were not stale, until the six came back. Nobody lied, and no disk was lost.

**Cause.** A peer's first start let it say at once that it had caught up ([P21](old-disks-denied-listed-items.md)), and half of a peer's neighbours saying so end its doubt. But to have lost no disk is not to have the list.

**Fix.** Only a first start that knows no roster but the founding one does so. A newcomer says that it has caught up when any restarted peer would.

**Late founders** still vouched, so where they were half of a node's neighbours and the rest were down, it denied what those had listed. Now a founder vouches only once
[a census](the-halves-of-a-chosen-split-deny-each-others-listings.md) finds that over half of the network has never run, or has caught up. A listing takes a majority too, so there has then been none that they all lack.

**What is left, and why.** Take 13 founders, of which six start for the first time and hear a seventh say that it has never run.
In one run that is true, and the other six have yet to appear. In another the seventh lies: it has listed an item with the other six, who are now down. The late six get the same messages in both, so they answer alike.
They deny the item in the second run, or else absent or silent founders keep every new network `stale` of unlisted items for its first four epochs. With 49% late and 13% lying, the first run has no more out than promise 4 allows.

**A larger quorum was tried too.** With five sixths of the witnesses behind each denial, the marked test passed. But a silent sixth then kept every node stale, and [no smaller quorum is safe](peers-behind-liars-denied-listed-items.md#an-attempt-that-failed-for-p7-and-d46-too).

**Tests.** `TestNewcomersDoNotVouchForEachOthersEmptyLists`. `TestLateFoundersDoNotVouchForAnEmptyDisk`, `TestANetworkIsFoundedWithoutAThirdOfItsFounders`. Open: `TestTwoLiarsDoNotMakeLateFoundersAQuorum`.
`TestAMemberThatIsNobodysNeighbourFetchesTheRosters` had relied on the bug: it wanted four peers with new keys and empty disks to be ready while the fifth was away. Now they must have an epoch then, and be ready once it is back.

**Cost.** Where newcomers and absent peers together are over half of a newcomer's neighbours, and some are absent, it says `stale` of unlisted items for up to four epochs, as after an outage (N85).
The same holds if half of the founders restart before a majority has ever been up. Until a peer has caught up, its heartbeats carry a second count.

**Found by** a tester, on real processes.

## Since then

[Witnessed heads](../heads.md) narrow D46: among 13 it takes two liars, not one.
