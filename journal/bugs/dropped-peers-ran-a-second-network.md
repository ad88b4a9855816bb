# Dropped peers that came back ran a second network, and denied listed items (R52)

**Found by** a tester, on real processes.

**How it showed.** Six of eleven peers were down, and a version that was signed offline dropped them. Switched on again, they became current under the old version, and stayed so.
They denied what the members listed, and said `saved` of mail that no member had.

**Cause.** The members no longer let them in, and a peer asked for later versions only while it was cut off. The six were half of each other's neighbours, and most of a jury.

**Fix.** Every ten seconds a node that does not hear some neighbour asks that one for later versions, as a guest.

**Attacked.** If the six had been cut off or paused, and not down, they vouched for each other, and denied listings for up to 5 s before they asked.
Now a member that has had no update for three epochs, which is a version's notice, [doubts as after a start](old-disks-denied-listed-items.md) (`TestPeersThatWereDroppedWhileCutOffDoNotVouchForEachOther`).
So after a stall or a split of that length, if some neighbour stays away or silent, nodes say `stale` of unlisted items for up to four epochs.

**Cost.** One more connection in ten seconds, while any neighbour is silent. Until the first answer, such peers can still call their mail `saved`; it would not have counted anyway.

**Test.** `TestPeersThatMissedAVersionDoNotGoOnAsANetworkOfTheirOwn` in `internal/node`.

**Attacked.** On real processes the six still denied items for seconds after a cut, and for as long as strangers liked: [D30](dropped-peers-answered-before-they-had-asked.md).
