# The halves of a split that was chosen from the roster denied each other's listings (A29)

Tests: `ambush.TestNeitherHalfOfAChosenSplitDeniesWhatTheOtherLists`, and `census_test.go` in `internal/core/route`.

**How it showed.** 200 real nodes were split in two with their committees kept whole. 185 said `not_popular`, and were not stale, of what the other side listed. Of 300 random halvings, none allowed that.

**Cause.** The fix for [A27](bug-both-halves-of-a-split-denied-each-others-listings.md) took a juror's neighbours for a fair sample of the network. One whose mates are all on its side hears about 60% of them, on either side.

**Fix.** Heartbeats carry a *census*. Each peer says how many of its committee it hears, and mates pool what they are told of the other committees. A juror votes only while that finds more than half of the network, which only one side can have.
Liars can raise the count, and so bring back what [they could do anyway](bug-peers-behind-liars-denied-listed-items.md) by voting on both sides (A6), with fewer of them. To lower it they must be on every path between two committees.

**What failed on the way.** Having a juror also hear half of the neighbours that are not its mates: among 1,000 peers a search still found halves with 100 such jurors each, where 97 are needed.
Any rule about a juror's own links meets the same search. A fixed body that every checkpoint needs was not taken, since knocking that out would stop the network until the next roster.

**Cost.** The heartbeat's format changed. Where not all peers are neighbours it has 4 bytes more, and to a mate one more for each committee: about 50 among 1,000 peers.
The count takes two heartbeats for each hop. So after a heal of a split that left no majority, votes can begin that much later; and in a chosen split they go on that much longer than 4.5 s.

**Found by** a tester of the fix for A27, on real processes.
