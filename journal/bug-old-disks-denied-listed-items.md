# Nodes with old disks denied listed items (P7)

**Narrowed.**

**How it showed.** Every node lost power. Two thirds came back with disks 12 s old, and the rest 8 s later. Meanwhile the first said `not_popular` of what they had listed, and were not stale.

**Cause.** When no neighbour had caught up, a node waited 3 s and then believed its list. Checkpoints do not help: those two thirds are a majority, and make their own.

**Fix.** While any neighbour is absent, and those that have caught up are so few that they might all be liars, a node doubts its whole list. It votes, and says `popular` of what it lists, but `stale` of all else.
That ends when they are back, or after four epochs, when all that they could have has expired. A follower waits for half of its hosts to have caught up.

**Attacked.** The first rule still denied listings in three cases: with under an eighth absent; if one liar said that it had caught up; and if all who were back had empty disks,
which looked like a new network. Now only a node's first start can be a founder's.

**What is left, and why.** An old disk looks just like a longer outage. So to be sure a node must hear from every peer, and in a large network it hears only its neighbours.
And peers that kept running say that they have caught up, even if they were cut off when the listing was made. Having those doubt too would cost four epochs after every even split of the network.

**Tests.** `TestPeersWithOldDisksDenyNothingThatTheAbsentHave`, `TestPeersThatNearlyAllHaveOldDisksDenyNothingThatTheAbsentHave`, `TestLiarsWordDoesNotEndTheWaitForTheAbsent`,
`TestPeersWithEmptyDisksDenyNothingThatTheAbsentHave`, and the scene `rollback`. That the doubt ends: `TestPeersThatNeverComeBackAreNotAwaitedForEver`,
`TestPeersThatKeptRunningEndTheWaitForTheAbsent`, `TestAPowerCutWhileAThirdAreSilentStopsNoListing`.
Open: `TestPeersThatWereCutOffDoNotVouchForOldDisks`.

**Cost.** After an outage of most of the network, if any neighbour stays away or silent, nodes say `stale` of unlisted items, and are not `ready`, for up to four epochs.
Listed mail is still flagged. No rule can spare them that: a silent liar looks just like an honest peer that alone has a listing.
So the lab's checker takes a list that says `stale` in just that time, and holds it to promise 1 all the same (`TestADoubtNeedsAbsentPeersAndTooFewWhoKeptRunning`, `TestAPeerInDoubtStillOwesWhatFallsDue`).
