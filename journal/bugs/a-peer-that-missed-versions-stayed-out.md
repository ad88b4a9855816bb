# A peer that had missed three versions stayed out (N59)

**How it showed.** Where authorities sign offline, a member that was down for three versions started again, and was stale for good,
until its operator installed a fresh copy of the rosters.

**Cause.** It knows only its old neighbours, and they let in those of the last two versions. Only a check-in fetched more.

**Fix.** A member that hears too few neighbours asks a random member for the chain every ten seconds, as a guest. Followers did so already.
It dials from the ports of its links, so a firewall, or a partition in the lab, treats both alike.

**Test.** `TestAMemberThatIsNobodysNeighbourFetchesTheRosters` (internal/node).

**Cost.** One short connection in ten seconds from each member that is cut off, paid from its host's budget for guests.

**Attacked.** A member that answered slowly held the peer up for five minutes: see [R23](a-slow-member-kept-a-peer-from-the-rosters.md). Strangers who take every member's places for guests still can.

**Found by** a review of `2365766`.
