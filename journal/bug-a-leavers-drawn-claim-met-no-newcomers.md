# A leaver's drawn claim is not counted with a newcomer's (S26)

**Open.** `TestALeaversDrawnClaimMeetsANewcomers`, in `internal/lab/ambush`, is expected to fail.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied, and nothing failed. A leaver and two members saved claims in the leaver's last epoch, and a newcomer in the next. None of 125 such items was listed, though their tallies had all four.
By default claims are drawn only above 1,024 members.

**Cause,** by reading. A drawn claim is false under the next seed, and a peer draws anew only for versions in which it has a seat. The newcomer cannot send its own back to a version that it is not on.

**No fix has been tried.** The leaver could draw under the new seed, which [the rules admit](bug-a-leavers-saved-reports-stopped-counting.md), and send that through a neighbour.
