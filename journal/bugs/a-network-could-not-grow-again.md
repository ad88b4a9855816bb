# A network that had lost peers could admit no more (R41)

Tests: `service.TestANetworkGrowsAgainAfterPeersHaveGone`, `TestALiarCannotHideItsShareAmongTheDropped`, `TestADroppedPeerReturnsToASmallerRoster`, `change.TestSplitBallotsBringBackNoMoreThanOneHasRoomFor`.

**How it showed.** With the default settings eleven peers joined six, and left or were dropped. Then no authority could admit anyone, for good.

**Cause.** [The limit on a giver's share](quota-over-a-third.md) set all that it had ever admitted against the roster of today. So an exodus, or ordinary turnover, used up every share.

**Fix.** A share counts the giver's peers that are on the roster, through their changes of key. A liar could then have its peers dropped, invite more, and bring all back.
So a return counts towards the share too, unless it only fills a place that the giver has had before.

**Cost.** An admission's record names the peer, and a return on a ballot its giver. An authority keeps one more entry in memory for each invited peer. A dropped peer waits for the roster to grow if its giver has
given its place to another and has its whole share. A peer that is removed offline goes on counting.

**Found by** a developer who was mending or attacking the code beside it.
