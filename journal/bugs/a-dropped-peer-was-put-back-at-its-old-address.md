# A dropped peer that came back at a new address was put back at the old one (R88)

Test: `cli.TestADroppedPeerReturnsAtANewAddressBeforeItsNodeRuns`.

**How it showed.** `join --address NEW LINK` wanted an invitation of a dropped peer. With one, a real peer in three ended on the roster at its old address.

**Cause.** `join` took the way of a return only with no `--address`. And the node that it ran applied to return too, at the old address, in the same slot.

**Fix.** It applies to return at the new address, and runs the node only once that is granted.

**Cost.** Such a peer answers no lookups until then.

**Found by** a tester, on real processes.
