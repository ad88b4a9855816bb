# A peer that was removed offline returned with no invitation (R7)

Tests: `service.TestAPeerThatWasRemovedOfflineCannotReturn`, `TestAPeerThatWasBroughtBackAndRemovedOfflineCannotReturn`.

**How it showed.** A peer was dropped, returned, was removed with `roster draft --leave`, and returned again.

**Cause.** A return was not recorded, so the right to one lasted for ever.

**Fix.** A return is recorded. A version that is signed offline has no record, so an authority also notes in `returns.json` each dropped key that it sees on a later roster.

An authority misses that only if the peer was both brought back and removed offline, and it saw none of the versions between.

**Cost.** One pass over the members for each version.

**Attacked.** A service that saw none of the versions between does let the peer return, and a quorum of such would admit it. That is open: `service.TestAServiceThatWasAwayKnowsWhoWasRemovedOffline`. A cure needs `roster draft` to write records.
