# The halves of a split that is chosen from the roster deny each other's listings (A29)

**Open.** `ambush.TestNeitherHalfOfAChosenSplitDeniesWhatTheOtherLists` is expected to fail.

**How it showed.** 200 real nodes were split in two with their committees kept whole. 185 said `not_popular`, and were not stale, of what the other side listed. Of 300 random halvings, none allowed that.

**Cause.** The fix for [A27](bug-both-halves-of-a-split-denied-each-others-listings.md) takes a juror's neighbours for a fair sample of the network. One whose mates are all on its side hears about 60% of them, on either side.

**Tried,** on the real layouts but not in the node: a juror must also hear half of the neighbours that are not its mates. Among 1,000 peers a search still found halves with 100 such jurors each, where 97 are needed.
And with 38% out, 3.4% of the live jurors would abstain, against 1.3% now. Any rule about a juror's own links meets the same search, since links and juries follow from the roster.

**Left to try.** Have every checkpoint need most of one body that does not change with the epoch, which only one side can have. Knocking that body out would stop the network until the next roster,
and whoever can also use liars needs [a much smaller cut](bug-peers-behind-liars-denied-listed-items.md) anyway (A6).

**Found by** a tester of the fix for A27, on real processes.
