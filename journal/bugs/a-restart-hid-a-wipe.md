# A second start hid a wipe (J41)

**Found by** a model that attacked the fixes on real processes, and had not written them.

**How it showed.** Under version 1, all five members lost `data/`, and the first to be back was restarted. The tally of three saved reports was then 0, and not stale.

**Cause.** Only the first start found a mark with no log. The second took the network for new, and the others had "the past" from it.

**Fix.** The mark says for good that its folder was once wiped.

**Cost.** One more field in the mark.

**Test.** `node.TestAWipeIsKnownAfterFurtherRestarts`, with `ambush.TestMembersThatAreAllWipedAreNoNewNetwork`.
