# A peer that was removed offline returned with no invitation (R7, K20)

Tests: `service.TestAPeerThatWasRemovedOfflineCannotReturn`, `TestAPeerThatWasBroughtBackAndRemovedOfflineCannotReturn`.

**How it showed.** A peer was dropped, returned, was removed with `roster draft --leave`, and returned again.

**Cause.** A return was not recorded, so the right to one lasted for ever.

**Fix.** A return is recorded, and so are the changes of a version that is signed offline. Those records follow from the two rosters, so `roster draft` names them, `roster sign` checks and keeps them,
and a service works them out, or fetches them like any other.

**What failed on the way.** At first each authority noted for itself the dropped keys that it saw on later rosters. One that saw none of the versions between let the peer return
(`TestAServiceThatWasAwayKnowsWhoWasRemovedOffline`). Nor did anyone note who was removed offline, so those peers used up their givers' shares for good,
and after an exodus nobody could be invited (K20: `TestANetworkGrowsAgainAfterPeersHaveGone`).

**Cost.** One pass over the members for each version whose record a service lacks. If every service misses over seven versions that others signed offline, and no signer runs one,
nobody joins or returns until a signer's `records/` are copied to one of them, or their operators give `authority resume`.

**Found by** a review of the authorities' code; K20 by a review of its fix.
