# Liars who hold a jury list anything (N33): open

**Tests,** in `internal/lab/sim`: `TestLiarsWhoHoldASmallJuryListNothingFalse` is **expected to fail**. `TestSeedsWithTwoJuriesAndAThirdOfLiars` passes.

**How it showed.** The soak's networks with two juries [have a seventh of liars](../lab-second.md#one-range-of-seeds), since a third failed. We played the first 40 such seeds with a third again.
In one, liars had 11 of a jury's 18 seats, and listed an item that nobody held. The other 39 passed, three of them with a jury that was half liars.

**Cause.** A peer believes a majority of a jury, and so small a jury has a lying majority by luck. `init` refuses those networks' sizes. [security.md](../../docs/security.md) has the odds for the default ones.

**What was tried.** With a quorum of over two thirds, that jury lists nothing false. But the same seed then has six items unlisted and five peers stale, and
`TestReportsAreSavedWhileLiarsAreSilent` leaves items unlisted too: with a third silent and a few down, no jury has so many. And liars with two thirds of a jury would list anything still.

**Why the odds cannot be 0 at this cost.** A peer that does not check a proof must believe some signers. Unless they are over a third of the roster, all of them can be liars.
So either a third of all peers check each proof, or each peer does: among 400,000 that is 206 signatures for each of 167 listings a second, or 2.7 MB/s and three quarters of a core.
To check only what an honest juror disputes is no cheaper, as lying jurors can dispute everything. So promise 2 is one of high probability, and `jury_size` sets the odds.
Left to try: updates that carry a short proof of their signatures, which no library that we use can make.

**The proof.** Take a run in which some jurors, no more than a third of the roster, verify a true proof and sign. Take another in which the same peers lie, and sign with no proof.
A peer that sees only their signatures gets the same bytes in both. It must list the item in the first, so it does in the second. Liars can be any third, so some draw has the second run.

**A jury of four fifths** of the peers cannot be held, and cannot be [knocked out](half-a-jury-stopped-the-network.md) either. It is the default below 360 peers, and any network can set it.
On 600 simulated peers with 10 listings a second, it took 27% more CPU and 21% more bytes, and up to 561 links at a proposer where the default had 330. Every peer then checks every proof, so it does not scale,
and it has not run on real processes at that size. The default stays. The brief owes promise 2 "with high probability".

**Found by** the soak.
