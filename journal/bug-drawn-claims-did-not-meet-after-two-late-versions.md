# Drawn claims did not meet after two versions that spread late together (S32, T19)

**Test:** `TestDrawnClaimsMeetThoughTwoVersionsSpreadLate`, in `internal/lab/ambush`. T19 is open: `TestANewcomersDrawnClaimMeetsThoseOfTwoVersionsBefore`.

**How it showed.** Nobody lied. A holder saved 24 claims under version 1, and went down. Versions 2 and 3 then spread, both late. Three more holders came in the next epoch.
Each tally was 4, which is the threshold, and no item was ever listed.

**Cause.** Holders [copied their claims back](bug-drawn-claims-did-not-meet-after-a-late-version.md) only to the last version, under which nobody had worked.

**Fix.** They copy them to each earlier version too in which they have a seat, if its successor may have come late (`Peer.copiesTo`).

**Cost.** One more set of Copies for each such version, up to the epoch after its successor spread.

**Still open (T19).** A newcomer copies only to the last version, since a version knows the keys of its direct successor alone. An item that needs its claim and one under the first version is not listed.
What is left to try is to have a version take the claims of every later one's newcomers. That changes which reports are true, and has not been tried.

**Found by** a tester of the fix for S31, on real processes.
