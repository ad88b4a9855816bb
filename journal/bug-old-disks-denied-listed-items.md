# Nodes with old disks denied listed items (P7)

**Narrowed.**

**How it showed.** Every node lost power. Two thirds came back with disks 12 s old, and the rest 8 s later. Meanwhile the first said `not_popular` of what they had listed, and were not stale.

**Cause.** When no neighbour had caught up, a node waited 3 s and then believed its list. Checkpoints do not help: those two thirds are a majority, and make their own.

**Fix.** While no neighbour has caught up, and over an eighth are absent, a node doubts its whole list. It votes, and says `popular` of what it lists, but `stale` of all else.
That ends when they are back, or after four epochs, when all that they could have has expired. A follower waits for a host that has caught up.

**What is left, and why.** An old disk looks just like a longer outage. So to be sure a node must wait for every peer, and some are always down. We stop at ordinary churn.
It also does not wait if no update at all is from before its start, as that is how a new network looks; or if a liar says that it has caught up.

**Tests.** `TestPeersWithOldDisksDenyNothingThatTheAbsentHave`, `TestPeersThatNeverComeBackAreNotAwaitedForEver`, and the scene `rollback`.
Open: `TestPeersThatNearlyAllHaveOldDisksDenyNothingThatTheAbsentHave`.

**Cost.** After an outage of the whole network, if over an eighth of the peers stay away or silent, nodes say `stale` of unlisted items, and are not `ready`, for up to four epochs.
Listed mail is still flagged. The lab's checker has no excuse for that time.
