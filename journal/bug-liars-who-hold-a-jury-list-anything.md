# Liars who hold a jury list anything (N33): open

**Tests,** in `internal/lab/sim`: `TestLiarsWhoHoldASmallJuryListNothingFalse` is **expected to fail**. `TestSeedsWithTwoJuriesAndAThirdOfLiars` and `TestSeedsWithTooFewLinks` pass.

**How it showed.** The soak's networks with two juries [have a seventh of liars](lab-second.md#one-range-of-seeds), since a third failed. We played the first 40 such seeds with a third again.
In one, liars had 11 of a jury's 18 seats, and listed an item that nobody held. The other 39 passed, three of them with a jury that was half liars.

**Cause.** A peer believes a majority of a jury, and so small a jury has a lying majority by luck. `init` refuses those networks' sizes. [security.md](../docs/security.md) has the odds for the default ones.

**No fix was tried.** Only a larger jury lowers the odds, short of every peer checking every proof.

**The links.** The soak also [gave those with one jury more links](long-soak-second.md#too-few-links), after twelve seeds failed with 20. All twelve now pass with 20, but that shows no fix:
in six of them no honest peer has liars for most of its neighbours, and in none do more than two.

**Found by** the soak.
