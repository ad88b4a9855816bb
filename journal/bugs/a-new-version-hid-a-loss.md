# A new roster version hid the loss of reports (H16)

**Found by** a model that checked a record of requests against the promises, and had not written the code. [The first fix](members-that-had-lost-reports-took-themselves-for-whole.md) left this part.

**How it showed.** In a unit test, all of a home and its twin lost their disks. Their tallies were stale, until the next version. Then they were 0.

**Cause.** Only the wiped keepers knew of the loss. A version deals out members and items anew, so they got "the past" from new mates, and the items went to keepers that had lost nothing.

**Fix.** Every keeper has a partner in each adjacent committee, and notes those that lack the past, with the version's seed. Mates pool their notes. Nobody signs for an item whose home and twin under an earlier version are both noted by most of its committee.
A wiped keeper also takes no past from the mates of a version that is yet to begin.

**Not chosen.** If a keeper went by its own notes, a third of liars would keep it from signing for a ninth of the items, and for more with each version. If any loss made all tallies stale, two committees of 47 would stop the rest for a week.
Holders could keep their own reports for the window. But the wiped members are holders too, so the tally might still be low, and would have to be stale.

**Cost.** A field in the window's pages, and a record in the log, both absent while nothing is lost. Those items' tallies are stale for a window from the version's end, which is longer than from the loss.

**What is left.** Where reports take several hops, a keeper sees too few committees for its mates to agree. And members that are all rebuilt from their keys alone, under version 1, have just the folders of founders who start late.

**The script that found it** waits for a tally that is not stale after the wipes, and so now ends undecided. No keeper has the report, so that tally could only be wrong.

**Tests.** `TestNewKeepersSignNothingOfWhatAllOldOnesHaveLost`, `TestALossIsKnownThroughVersionsRestartsAndWipesAndCostsOnlyItsOwnItems` and `TestLiarsWhoSayThatAllIsLostStopNoTally`, in `internal/core/window`.
`ambush.TestMembersThatAreAllRebuiltFromTheirKeysAreNoNewNetwork` is expected to fail.
