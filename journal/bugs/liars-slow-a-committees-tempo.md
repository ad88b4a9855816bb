# Liars who hold a committee slow its tempo (A130)

**Open.** It costs time, and no answer.

**How it showed.** The documents said that liars alone cannot take a peer's tempo over 2. We staged 24 idle peers, of which eight liars, all in one committee, send everything 2 s late.
That committee's honest members went to a tempo of 4, and so were pressed. The other committee's went to 2.

**Cause.** A peer's own need follows its strain, and one part of that is the echo on its median mate's link. The bound of 2 covers only what neighbours *say*.
[The pace](../strain.md) has the other committees bear the mates out, but the tempo does not. Among 1,000, liars hold about one committee in twenty.

**What it costs.** With the liars also burying it, a campaign of that committee was listed in 3 s. Its counts of 6 and 12 took 6 and 9 s, where 20 s are allowed.

**Tests.** `TestLiarsWhoHoldACommitteeDoNotPressItsMembers` (marked), and `TestLiarsWhoEchoLateKeepNoCountOfTheirCommitteeLow`.
