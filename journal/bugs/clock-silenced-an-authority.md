# One wrong reading of the clock silenced an authority (R11)

Tests: `council.TestAClockThatWasPutRightStopsNothing`, `agree.TestAClockAheadCastsNoVote`, `registry.TestAClockAheadForgetsNoSpentInvitation`.

**How it showed.** A clock was a year ahead for one poll. That authority stayed in next year's round, through restarts.

**Cause.** The saved round never went back.

**Fix.** The round follows the clock both ways, but never to one in which the party has voted. It votes only in a round in which it hears a quorum, so one wrong clock, even with a liar's help, casts no vote.

A clock ahead also made an authority forget spent invitations. It now goes by the roster's first epoch as well.

If a whole quorum's clocks are ahead together, as a lone authority's is, they can still sign a version for that date.

**Cost.** The hearing that [the leader's wait](hidden-lock-stopped-every-version.md) takes anyway.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
