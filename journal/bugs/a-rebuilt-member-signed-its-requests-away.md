# A rebuilt member's next `clear` erased its earlier requests (C15)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** A member lost its disk, and came back beside two that had missed its request. Its next plea replaced the true one everywhere.

**Cause.** Two whole neighbours of four were enough, though a plea could be on just the other two. And a node that had given up waiting signed as if it had caught up.

**Fix.** A member signs, or gives an authority its plea to build on, only once a whole majority or every neighbour has been heard. Giving up lets it answer, but not sign, and it does not then call itself whole.

**Not chosen.** Merging an older plea into a newer needs a tombstone for each undoing, in a new format, and nodes would have to keep and pass on pleas that have been replaced.

**Tests.** `TestAWipedMemberSignsNothingWhileItsLastPleaMayBeAway`.

**Cost.** `clear` is refused with 503 after such an outage, until the absent members return or are dropped.
