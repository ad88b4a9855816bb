# Drawn claims did not meet after two versions that spread late together (S32)

**Test:** `TestDrawnClaimsMeetThoughTwoVersionsSpreadLate`, in `internal/lab/ambush`.

**How it showed.** Nobody lied. A holder saved 24 claims under version 1, and went down. Versions 2 and 3 then spread, both late. Three more holders came in the next epoch.
Each tally was 4, which is the threshold, and no item was ever listed.

**Cause.** Holders [copied their claims back](drawn-claims-did-not-meet-after-a-late-version.md) only to the last version, under which nobody had worked.

**Fix.** They copy them to each earlier version that is still open too (`Peer.copyBack`). At first [newcomers could not](a-newcomers-claim-met-none-of-two-versions-before.md).

**Cost.** One more set of Copies for each such version, up to the epoch after its successor spread.

**Found by** a tester of the fix for S31, on real processes.
