# A new roster version hid the loss of reports (H16)

**Found by** a model that checked a record of requests against the promises, and had not written the code. [The first fix](members-that-had-lost-reports-took-themselves-for-whole.md) left this part.

**How it showed.** In a unit test, all of a home and its twin lost their disks. Their tallies were stale, until the next version. Then they were 0.

**Cause.** Only the wiped keepers knew of the loss. A version deals out members and items anew, so they got "the past" from new mates, and the items went to keepers that had lost nothing.

**Fix.** Every keeper has a partner in each adjacent committee, and notes those that lack the past, with the version's seed. Mates pool their notes. Nobody signs for an item whose home and twin under an earlier version are both noted by most of its committee.
[Y69](a-version-hides-a-loss-that-nobody-has-seen.md) has since replaced those notes.

**Not chosen.** If a keeper went by its own notes, a third of liars would keep it from signing for a ninth of the items, and for more with each version. If any loss made all tallies stale, two committees of 47 would stop the rest for a week.
Holders could keep their own reports for the window. But the wiped members are holders too, so the tally might still be low, and would have to be stale.

**Cost.** A field in the window's pages, and a record in the log, both absent while nothing is lost. Those items' tallies are stale for a window from the version's end, which is longer than from the loss.

**Members that were all rebuilt from their keys,** under version 1, took themselves for founders, and signed 0. But a founder's folder has the file `unused`, which names its key, even if it was copied. So a folder with no log, no mark and no such file now counts as wiped.
If all founders delete that file, their tallies are stale for a window.

**A wrong guess.** We listed networks of several hops as open. They have no window.

**What is left.** Members that are all restored from backups made before their first run have just the folders of founders who have copied them. To doubt those would leave such a new network without tallies for a week.

**The script that found it** waits for a tally that is not stale after the wipes, and so ends undecided. That is right, even if its holder kept the report: the survivors would hear the same if a wiped member had held the item too, and then a count of 1 is low.
A third keeping committee would take half as much memory again, and only move the case to three.

**Tests.** `TestNewKeepersSignNothingOfWhatAllOldOnesHaveLost`, `TestALossIsKnownThroughVersionsRestartsAndWipesAndCostsOnlyItsOwnItems` and `TestLiarsWhoSayThatAllIsLostStopNoTally`, in `internal/core/window`; and `node.TestAFolderThatIsRebuiltFromItsKeyHasLostItsLog`.
`ambush.TestMembersThatAreAllRestoredFromBeforeTheirFirstRunAreNoNewNetwork` is expected to fail.
