# Liars who held a committee slowed its tempo, and kept a count low (A130)

**Fixed.**

**How it showed.** The documents said that liars alone cannot take a peer's tempo over 2. We staged 24 idle peers, of which eight liars, all in one committee, send everything 2 s late.
That committee's honest members went to a tempo of 4, and so were pressed. One campaign's counts took 6 and 9 s, where 20 s are allowed, so we wrote that it cost only time.
That was wrong. In seed 8100191 of the soak, at `5c2b403c`, a count came 3 s after promise 1's deadline, with no overload.

**Cause.** A peer's strain and its round trip both followed the echo on its median mate's link. [The pace](../strain.md) has the other committees bear the mates out, but these did not.
Among 1,000, liars hold about one committee in twenty. In the seed they were the median mate in two of a jury's four.

- Pressed provers put their recounts off for half an epoch.
- A voter holds its vote until the proposer's rank can have had its turn, which it reckons in round trips. At 2 s each, its vote came after an unpressed proposer's ballot had ended.

**Fix.** The median mate's link counts as at most four times slower than the median of all links. Of twenty campaigns in the scene, the slowest count then takes 6 s, where it took 12.

**What else we weighed.** A bound on the round trip alone mended the seed, but left one campaign at 11.5 s. We did not try the quickest quarter of the mates: liars who echo at once would be that quarter, and could hide full lines.

**Tests.** `TestLiarsWhoHoldACommitteeDoNotPressItsMembers`, `TestLiarsWhoEchoLateKeepNoCountOfTheirCommitteeLow` and `TestTheSeedWithLateLiarsInHalfOfAJury`.
