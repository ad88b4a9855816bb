# Liars who held a committee slowed its tempo, and kept a count low (A130)

**Fixed.**

**How it showed.** The documents said that liars alone cannot take a peer's tempo over 2. We staged 24 idle peers, of which eight liars, all in one committee, send everything 2 s late.
That committee's honest members went to a tempo of 4, and so were pressed. One campaign's counts took 6 and 9 s, where 20 s are allowed, so we wrote that it cost only time.
That was wrong. In seed 8100191 of the soak, at `5c2b403c`, a count came 3 s after promise 1's deadline, with no overload.

**Cause.** A peer's strain and its round trip both followed the echo on its median mate's link. [The pace](../strain.md) has the other committees bear the mates out, but these did not.
Among 1,000, liars hold about one committee in twenty. In the seed they were the median mate in two of a jury's four.

- Pressed provers put their recounts off for half an epoch.
- A voter holds its vote until the proposer's rank can have had its turn, which it reckons in round trips. At 2 s each, its vote came after an unpressed proposer's ballot had ended.

**Fix.** The links to mates count as slow only as far as over three quarters of them are. Liars who are that many can still press the few members that are left.
It costs a little on full lines, which show later. In one simulation each, a surge had 768 listings for 818, and through a restart 95% of reports were saved for 99%.

**What failed.** In `8ecc5ed4` the median mate's link counted as at most four times slower than the median of all links. That multiplies distance: with 25 ms between honest peers, the tempo was 4 again.
A bound on the round trip alone mended the seed, but left the members pressed.

**Tests.** `TestLiarsWhoHoldACommitteeDoNotPressItsMembers`, `TestLiarsWhoEchoLateKeepNoCountOfTheirCommitteeLow` and `TestTheSeedWithLateLiarsInHalfOfAJury`.
