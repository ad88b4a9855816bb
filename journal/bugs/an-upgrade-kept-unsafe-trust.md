# After an upgrade, a third of the members could make anything popular (U9)

**Found by** a model that read the journal for what the known issues lacked, and had not written the code.

**How it showed.** Twelve members that 958722a had founded were upgraded. Four made a made-up item `popular`.

**Cause.** Files that name no trust mean that anyone is trusted.

**Fix.** In such a network an authority votes for the safe trust by itself, once most members have checked in with protocol 7. `roster draft` does the same. A lone source of stamps stays trusted, or nothing could be listed. A network that has ever distrusted anyone is left alone. So is one whose genesis demands protocol 7, which is how `init` now records a choice to trust everyone.

**Tests.** `TestANetworkThatNeverNamedItsTrustGetsTheSafeOne` (internal/authority/service).

**Cost.** The old trust holds until that version is in force, some four epochs after the upgrade. A network that 32c8f12 founded with both parties trusted cannot be told from the others, and must vote again.

**The finder's script** still exits 1, since it claims within seconds of the upgrade. It exits 0 if it first waits for that version.
A node could go by the safe trust from its own upgrade. But it cannot tell these networks from the lab's of 32c8f12, or any other that chose to trust both, and would demote their earlier listings. Nodes and `verify` would also disagree, as only a version has a date that all know.
So that gap is open: `TestAThirdMakeNothingPopularJustAfterTheUpgrade` is expected to fail.
