# Nodes with old disks denied listed items (P7, P20, P21, P33, P34, P35, P41, P43)

**Fixed where nobody lies. With liars, no full fix is possible.**

**How it showed.** Every node lost power. Two thirds came back with disks 12 s old, and the rest 8 s later. Meanwhile the first said `not_popular` of what they had listed, and were not stale.

**Cause.** When no neighbour had caught up, a node waited 3 s and then believed its list. Checkpoints do not help: those two thirds are a majority, and make their own.

**Fix.** After a start or a cut, while any peer is absent and under half of its neighbours have caught up, a node doubts its whole list. It votes, and says `popular` of what it lists, but `stale` of all else.
That ends when they are back, or after four epochs, when all that they could have has expired. A follower waits for half of its hosts to have caught up.

**Attacked.** The first rule still denied listings with under an eighth absent. And one neighbour's word ended the doubt: a liar's; that of a node which had slept through the outage (P20);
or that of an empty disk, which took the network for a new one (P21). Now it takes half of the neighbours, only a first start is a founder's, and the sleeper doubts too.
Taking the word of over a third failed: so many can have been cut off.
Among 120 nodes, those that missed no neighbour vouched for the rest, whose disks were no older than theirs. They also denied the listings themselves.
Now word of an absent peer [spreads to all](restarts-in-churn-kept-a-count-from-enough-nodes.md) (`TestPeersThatMissNoNeighbourDoNotVouchForOldDisks`, `TestPeersWithOldDisksDenyNothingThatAnAbsentStrangerHas`).
Among 84, a random 36 that had been cut off were half of one node's neighbours; it vouched for the next, and 48 of 50 denied a listing (P33, found by a tester of these fixes).
Now half of the neighbours count only while the census finds most of the network sure (`TestAMinorityThatWasCutOffDoesNotVouchThroughOnePeer`).
So sparse networks now pay the cost below in full, where a few lucky peers' word used to spread. Soak seed 740986, in which half restart and liars are silent, showed that; the checker's rule for a doubt now has the same condition.
A peer that was cut off along with half of its neighbours never began to doubt (P34, the same tester). It now does once its census finds a minority and its list is old (`TestAPeerThatKeptItsNeighboursInAMinorityAwaitsTheAbsent`).
It must then forget its radius too, or it saw all once its own neighbours were back (found by the next tester).
At a version's start, when most neighbours' figures are of the one before, the last count of the sure stands (by reading; `TestFewStaySureWhileMostNeighboursAreUnderAnotherVersion`). One liar can [raise every figure](one-liar-raises-the-census.md) of the census, which leaves only the rule about neighbours.
After a cut of six seconds the minority was over before the list was old (P35, that tester again). So the doubt also begins if the list is old while few are sure (`TestAPeerThatWasBrieflyInAMinorityAwaitsTheAbsent`).
Peers that kept running then share the cost below.
A cut and an outage that were both over within the 9 s for which a list is fresh still passed unseen (P41). So a peer that kept running now doubts as soon as few are sure (`TestAPeerAwaitsTheAbsentThoughACutAndAnOutageWereBothShort`).
A tester of these fixes showed the same where all are neighbours, after a cut of 2.5 s (`TestPeersAwaitTheAbsentAfterACutThatTheyNeverNoticed`).
That fix made the six members of a network doubt when seven joined, of whom one never started (P43, the same tester). So it holds only once most of a roster version have been sure (`TestNewcomersWhoAreNotYetSureMakeNoElderDoubt`).
It also undid [L30](a-reset-link-made-a-peer-stale.md), whose test failed: with none to spare, one reset link began a doubt. A neighbour that lingers now still counts as sure.
One that has restarted must not begin its doubt anew for that, or no doubt would ever expire. With 28 of 84 peers away and 15 more down for 4 s, all 41 that kept running then doubt for four epochs, where 31 did.

**What is left, and why.** An old disk looks just like a longer outage. So a node that cannot hear of every peer takes the word of half of its neighbours.
Liars, with peers that were cut off when the listing was made, can be half. Asking more than half would leave a third of silent liars and ordinary churn enough to keep nodes in doubt.

**Tried again, and taken out.** A peer that had been out of touch said so in its Inventories for four epochs, unless half of its neighbours had not been. A peer that had restarted did not take such a word.
The marked test then passed, but the seven peers that had been cut off denied the item as before. With the liars they are half, which is [A6](peers-behind-liars-denied-listed-items.md), and needs no old disk.
And it broke the 10 s in which a restarted peer must catch up, with no liar and no outage: after a three-way split of 36 peers, of which one stays down, a single restart left that peer in doubt. That would last up to four epochs, after any split that leaves no majority.

**Why no rule can do better.** Take 36 peers. One restarts, and finds 12 away and 23 that have kept running, have lately been cut off, and have no listing.
In one run the 12 are silent liars, and an even split has just healed. Promise 4 has that peer current in 10 s (`TestAPeerThatRestartsAfterAnEvenSplitIsSoonSure`).
In another the 12 are honest. They listed an item with this peer and 12 liars while 11 were cut off, and then crashed. Its disk is an old one, and the liars act as if they had been cut off too.
It has the same disk and gets the same messages in both. So it denies the item in the second, or breaks that promise in the first.

**A larger quorum was tried too.** With five sixths of the witnesses behind each denial, the marked test passed. But a silent sixth then kept every node stale, and [no smaller quorum is safe](peers-behind-liars-denied-listed-items.md#an-attempt-that-failed-for-p7-and-d46-too).

**Tests.** `TestPeersWithOldDisksDenyNothingThatTheAbsentHave`, `TestPeersThatNearlyAllHaveOldDisksDenyNothingThatTheAbsentHave`, `TestLiarsWordDoesNotEndTheWaitForTheAbsent`,
`TestPeersWithEmptyDisksDenyNothingThatTheAbsentHave`, `TestAnEmptyDiskDoesNotVouchForExpiredBackups`, `TestPeersThatWereCutOffDoNotVouchForOldDisks`, and the scene `rollback`. That the doubt ends: `TestPeersThatNeverComeBackAreNotAwaitedForEver`,
`TestPeersThatKeptRunningEndTheWaitForTheAbsent`, `TestAnEvenSplitLeavesNoDoubt`, `TestAPowerCutWhileAThirdAreSilentStopsNoListing`.
Open: `TestLiarsAndPeersThatWereCutOffDoNotVouchForOldDisks`.

**Cost.** If some peer stays away or silent, and with those that have just restarted such are over half, nodes say `stale` of unlisted items, and are not `ready`, for up to four epochs.
Listed mail is still flagged. No rule can spare them that: a silent liar looks just like an honest peer that alone has a listing.
So the lab's checker takes a list that says `stale` in just that time, and holds it to promise 1 all the same (`TestADoubtNeedsAbsentPeersAndTooFewWhoKeptRunning`, `TestAPeerInDoubtStillOwesWhatFallsDue`).

**Found by** the promise check (P7), and a tester, on real processes (P20, P21).
