# A late roster made popular what only liars had claimed (P65)

**Test:** `TestALateVersionMakesNothingPopularThatOnlyLiarsClaimed`, in `internal/lab/ambush`.

**How it showed.** Twelve liars of 36 claimed an item, which was `reported`. A version that dropped six members, two of them liars, then spread an epoch late. Its bar was 12, and every honest node said `popular`.

**Cause.** The bar allowed for the old members' claims only in a version's first epoch. If it spreads late, they are counted for up to twelve more.

**Fix.** The higher bar holds for 13 epochs. So after a network shrinks, or replaces members, an item needs more claims to be `popular` for about an hour.
We also thought of raising the bar only for epochs in which an old jury has certified something. That costs nothing when a version is on time, but a status would then follow from the rosters no longer, and `verify` could not work it out.

**Found by** trying the bar against the kind of fault of T25 and T21.
