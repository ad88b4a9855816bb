# A recount that was put off held up larger ones, and the next epoch's entry (L42)

Tests: the transcripts `congested.txt` and `congested-joined.txt`, in `internal/core/prover`.

**How it showed.** By reading, and then in those transcripts; not on real processes. At a congested member, an item's entry for the next epoch came two epochs late.
And a count of 44 stayed, for 194 holders, for as long as most of those were loud.

**Cause.** [P12's fix](a-burst-was-accepted-and-never-listed.md) puts off a recount that would add a quarter or less. It went by the next proof that was planned, which may be only a first step, and the next epoch's entry is planned only after it.

**Fix.** It goes by all the holders, and puts nothing off while the next epoch's entry is due.

[Since then](../proofs-on-demand.md), such a recount is simply no news, and so holds nothing up.

**Found by** a review of the fix for P12.
