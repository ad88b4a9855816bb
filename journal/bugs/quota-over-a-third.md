# The default quota let one authority admit over a third (N55)

Tests: `service.TestLyingAuthoritiesInviteUnderAThirdOfTheRoster`.

**How it showed.** With the default settings, an honest authority's ballot had 1,000 applicants of one giver for a roster of five.

**Cause.** The quota was a number, whatever the size of the roster.

**Fix.** By default each giver's invitations also admit under 1/(3f) of the roster that they make, where f authorities may lie. Honest authorities together can still grow a network without bound, since there are more than 3f of them.
With under four authorities none may lie, and only the quota applies.

The rule cannot know of liars whom others let in.

**Cost.** One authority of four can add only two peers to five, until others have invited some too. `under_a_third = false` gives the old rule.
The test of growth sets that, since in it one authority at a time quadruples the network.

**Attacked.** With turnover and an exodus, which [stopped all joining](a-network-could-not-grow-again.md). That is mended.

**Found by** a review of `2365766`.
