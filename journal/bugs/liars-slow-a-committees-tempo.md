# Liars who hold a committee slow its tempo, and can keep a count low (A130)

**Open.**

**How it showed.** The documents said that liars alone cannot take a peer's tempo over 2. We staged 24 idle peers, of which eight liars, all in one committee, send everything 2 s late.
That committee's honest members went to a tempo of 4, and so were pressed. One campaign's counts took 6 and 9 s, where 20 s are allowed, so we wrote that it cost only time.
That was wrong. In seed 8100191 of the soak, at `5c2b403c`, a count came 3 s after promise 1's deadline, with no overload.

**Cause.** A peer's strain and its round trip both followed the echo on its median mate's link. [The pace](../strain.md) has the other committees bear the mates out, but these did not.
Among 1,000, liars hold about one committee in twenty. In the seed they were the median mate in two of a jury's four.

- Pressed provers put their recounts off for half an epoch.
- A voter holds its vote until the proposer's rank can have had its turn, which it reckons in round trips. At 2 s each, its vote came after an unpressed proposer's ballot had ended.

**What failed.** In `49c52152` the median mate's link counted as at most four times slower than the median of all links, and the seed passed.
But that multiplies distance: with 25 ms between honest peers, the tempo was 4 again. On top of `723859ce` it also left 7.8% of the answers stale in `TestAFullMachineStaysCurrent`, where 5% are allowed.

In `31dae80b` the links to mates counted as slow only as far as over three quarters of them were. That held at any distance, and passed the overload scenes.
But liars are a quarter of most committees, and by echoing at once they could hide full lines. We have no such liar, so we set the mates' strain and round trip to zero, which is the most that they could do.
Surges then left 27% and 50% of the answers stale, and through a restart 26% of the reports were saved, for 99%. That is worse than this bug, so we went back to the plain median.

We then guessed that full lines strain every committee, and liars only those that they hold. So the other committees' words had to bear out a tempo that only mates' echoes called for.
The first two forms below passed the marked test. But all failed `TestFullLinesGoOnListingWhileLiarsMisstateThePace`, in which liars ask for no slower tempo. These are its runs with two hops:

| until borne out, a peer | listings at 30 a second | the slowest after the relief | stale at 300 a second |
|---|--:|--:|--:|
| slows down anyway, as now | 734 | 6.6 s | 0 |
| asks for a tempo of 1.2 | 448 | 37 s | passed |
| asks for 2 | 553 | 34 s | 9.5% |
| asks for 2; two fifths of the others bear it out, for 10 s | 465 | 31 s | 9.3% |
| asks for its whole need, and keeps to 2 | 574 | 27 s | 9.8% |

That is worse than this bug, so none was kept.

**Tests.** `TestLiarsWhoHoldACommitteeDoNotPressItsMembers` (marked), `TestLiarsWhoEchoLateKeepNoCountOfTheirCommitteeLow` and `TestTheSeedWithLateLiarsInHalfOfAJury`. That seed now passes with no fix, as other changes have moved its timing.
