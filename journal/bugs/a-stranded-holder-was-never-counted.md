# A stranded holder's saved report was never counted (S2)

**Tests,** in `internal/lab/ambush`: `TestAStrandedHolderIsCounted`, `TestAStrandedHolderFindsANewDetour`, `TestAHomeOfLiarsBuriesNothing`.

**How it showed.** Liars held a home, and were on a holder's path and both its detours to each honest member. Or, as in soak seed 6360, every member lied. They gave receipts, and the item was not listed.

**Cause.** A holder used the same two detours for ever, and after a receipt went to no other committee.

**Fix.** Each [round](a-report-was-lost-with-its-probes.md) takes a new detour, and the [twin](holders-did-not-meet-when-a-home-failed.md) has every report too.

**What is left.** Every member of both may lie. Any design with small committees has such odds; the twin squares them.

**Cost.** That of the rounds and the twin.

**Attacked.** `TestAStrandedHolderFindsANewDetour` passed with a round's detours fixed for ever, and now loses the first of each. Seed 6360 still has its committee of liars, and is kept as `TestASeedWithAWholeCommitteeOfLiars`.

**Found by** a review of `2365766`.
