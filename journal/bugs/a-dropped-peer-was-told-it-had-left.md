# A dropped peer was told that it had left, and then came back (R55)

Test: `service.TestADroppedPeerIsNotToldThatItHasLeft`.

**How it showed.** `leave`, for a peer that had been dropped for absence, reported success and said to keep the node running. The node then returned by itself.

**Cause.** The command took any roster without the peer's id for a grant.

**Fix.** It also waits until more authorities than can be lying say whether the key may return. If it may, the command fails and says what to do. A peer that has returned under a new id has not left either.
An authority's answer now names the version from which it knows who was dropped, and never a later one.

**Limit.** An authority that is still fetching its records knows of no drop.

**Cost.** Up to ten seconds more for `leave`.

**Found by** a tester's reading, and then on real processes.
