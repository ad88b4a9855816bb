# An exodus took two versions to drop (R111)

Test: `registry.TestPeersThatGoTogetherAreDroppedTogether`.

**How it showed.** In `e2e/growth`, ten peers of twenty were killed at once. One version dropped one of them, and the next the other nine. The survivors were not ready an epoch after that one began.

**Cause.** Each peer's absence ran from its own last check-in, and the authorities voted as soon as the first was over. The rest then had to wait for the gap: by default over an hour, with the network stale.

**Fix.** An authority holds its votes while any peer is within one check-in of being absent, but for no longer than one check-in.

**Cost.** A drop can come nine hours later, and liars who fall silent in turn can make it so. The survivors' wait for sound witnesses, which the small version brought on, is as it was.

**Found by** `TestNetworkOutlivesItsFounders`.
