# The halves of a split that was chosen from the roster denied each other's listings (A29, A35)

Tests: `ambush.TestNeitherHalfOfAChosenSplitDeniesWhatTheOtherLists`, and `census_test.go` in `internal/core/route`.

**How it showed.** 200 real nodes were split in two with their committees kept whole. 185 said `not_popular`, and were not stale, of what the other side listed. Of 300 random halvings, none allowed that.

**Cause.** The fix for [A27](both-halves-of-a-split-denied-each-others-listings.md) took a juror's neighbours for a fair sample of the network. One whose mates are all on its side hears about 60% of them, on either side.

**Fix.** Heartbeats carry a *census*. Each peer says how many of its committee it hears, and those figures are passed on for a few links. A juror votes only while that finds more than half of the network, which only one side can have.
Liars can [raise the count](one-liar-raises-the-census.md), and so bring back what [they could do anyway](peers-behind-liars-denied-listed-items.md) by voting on both sides (A6), with fewer of them. To lower it they must be on every short way to a committee.

**What failed on the way.** Having a juror also hear half of the neighbours that are not its mates: among 1,000 peers a search still found halves with 100 such jurors each, where 97 are needed.
Any rule about a juror's own links meets the same search.

The first census was added up along paths, one digit of a committee's number at a time. A tester of it stopped 84 real nodes by crashing a third, chosen so that two pairs of committees shared no path (A35). With two hops it left up to two fifths of the peers uncounted.
Figures now go by any link. Tests: `TestAllFindAMajorityThoughSomeCommitteesShareNoPath`, `TestTheLastCommitteesCountToo`.

**Cost.** The heartbeat's format changed. Where not all peers are neighbours it has four bytes or more for each committee, up to 64, whenever a figure changes and every 4.5 s.
A figure takes a heartbeat for each link. So after a heal of a split that left no majority, votes can begin that much later; and in a chosen split they go on for two heartbeats a hop longer than 4.5 s.
Beyond about 2,000 peers the 64 committees are a fixed sample. Whoever keeps half of them down stops the network until the next roster; that is more peers than [K7](half-a-jury-stopped-the-network.md) takes for an epoch.

**Found by** a tester of the fix for A27, on real processes.
