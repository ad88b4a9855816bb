# Drawn claims did not meet after a version that spread late (S31)

**Test:** `TestDrawnClaimsMeetThoughTheVersionSpreadsLate`, in `internal/lab/ambush`.

**Found by** a review of [the fix for S10](a-leavers-drawn-claim-met-no-newcomers.md), on real processes.

**How it showed.** Nobody lied. A version spread 5 s into its first epoch. A holder had saved 24 claims in those seconds, under the old version, and went down. Three more holders came in the next epoch.
Each tally was 4, which is the threshold, and no item was ever listed.

**Cause.** Holders copied back only their claims of the new version's first epoch. But the old committees save claims until the version has spread, and those count in the epoch after too.

**Fix.** Holders copy back their claims up to the epoch after the latest of three: the version's first, that in which they got it, and that of its first update (`Peer.copyBack`).
The old version takes newcomers' claims for as long as it may certify.

**Cost.** Where claims are drawn, they are made and sent under both versions for one more epoch at each change.
