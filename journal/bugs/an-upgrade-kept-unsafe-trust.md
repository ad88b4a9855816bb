# After an upgrade, a third of the members could make anything popular (U9)

**Found by** a model that read the journal for what the known issues lacked, and had not written the code.

**How it showed.** Twelve members that 958722a had founded were upgraded. Four made a made-up item `popular`.

**Cause.** Files that name no trust mean that anyone is trusted.

**The first fix left a gap.** An authority voted for the safe trust by itself, once most members had checked in with protocol 7, and `roster draft` did the same. The old trust held until that version was in force, some four epochs after the upgrade, and with no service until the next roster. The finder's script still exited 1.

**Rejected.** A node could go by the safe trust from its own upgrade. But jurors would then disagree on which proofs are valid, and nodes with `verify`, since only a version has a date that all know.

**Fix,** as a design review proposed. A node refuses to start until the version in force names the trust, and says what to do. It checks before it marks the folder, so the earlier release can still run there. The authorities' own vote is deleted, with their count of upgraded members.
A policy names its trust if it distrusts anyone, or demands protocol 7. So a vote to trust anyone raises the protocol to 7, and a network must name its trust before it raises the protocol otherwise.

**Why there is a setting all the same.** A network of 958722a cannot name its trust under that release, and its listings and fresh reports would expire in the four epochs of notice. `trust_anyone` lets an operator accept the old trust meanwhile. The stored folders of that release open whole with it.

**Tests.** `TestAThirdMakeNothingPopularJustAfterTheUpgrade` (internal/node), `TestANetworkThatNeverNamedItsTrustCanNameAny` (internal/authority/service), and `TestANetworkThatNamedNoTrustStartsOnceItHas` (e2e/upgrade), which follows the refusals' advice with the real program of 958722a.

**Cost.** Such a network's upgrade takes a vote. A node that was away while the trust was named needs `install`.
