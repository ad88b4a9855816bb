# Liars who hold a jury list anything (N33): open

**Tests,** in `internal/lab/sim`: `TestLiarsWhoHoldASmallJuryListNothingFalse` is **expected to fail**. `TestSeedsWithTwoJuriesAndAThirdOfLiars` and `TestSeedsWithTooFewLinks` pass.

**How it showed.** The soak's networks with two juries [have a seventh of liars](lab-second.md#one-range-of-seeds), since a third failed. We played the first 40 such seeds with a third again.
In one, liars had 11 of a jury's 18 seats, and listed an item that nobody held. The other 39 passed, three of them with a jury that was half liars.

**Cause.** A peer believes a majority of a jury, and so small a jury has a lying majority by luck. `init` refuses those networks' sizes. [security.md](../docs/security.md) has the odds for the default ones.

**What was tried.** With a quorum of over two thirds, that jury lists nothing false. But the same seed then has six items unlisted and five peers stale, and
`TestReportsAreSavedWhileLiarsAreSilent` leaves items unlisted too: with a third silent and a few down, no jury has so many. And liars with two thirds of a jury would list anything still.

**Why the odds cannot be 0 at this cost.** A peer that does not check a proof must believe some signers. Unless they are over a third of the roster, all of them can be liars.
So either a third of all peers check each proof, or each peer does: among 400,000 that is 206 signatures for each of 167 listings a second, or 2.7 MB/s and three quarters of a core.
To check only what an honest juror disputes is no cheaper, as lying jurors can dispute everything. So promise 2 is one of high probability, and `jury_size` sets the odds.
Left to try: updates that carry a short proof of their signatures, which no library that we use can make.

**The links.** The soak also [gave those with one jury more links](long-soak-second.md#too-few-links), after twelve seeds failed with 20. All twelve now pass with 20, but that shows no fix:
in six of them no honest peer has liars for most of its neighbours, and in none do more than two.

**Found by** the soak.
