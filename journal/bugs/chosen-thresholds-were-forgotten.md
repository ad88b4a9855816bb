# Chosen thresholds were forgotten (R22)

**How it showed.** The authorities chose 0.01 and 0.004. After one version with exactly 500 peers the network was back at the
defaults, so at 2,000 peers a listing took 7 holders, not 13. The services also forgot the choice if it did not suit one version.

**Cause.** A choice was told from the default by comparing the two, and at 500 peers they are equal.

**Fix.** A roster writes the choice down whenever its sizes do not show it (`Sizes.Keeping`). That goes for `init`, `draft` and the
services alike, and `show` prints it. A vote for thresholds that happen to be today's default now counts as a change.

Writing the choice in every roster would be plainer. It would also change every digest, and so every seed and committee on which
the regression tests' scenes rest.

**Tests.** `TestChosenThresholdsAreKept` (internal/network/roster), `TestThresholdsOutlastAVersionThatTheyDoNotSuit` (internal/authority/change).

**Cost.** Eight bytes in such a roster, under a new bit of its form, which older programs refuse.

**Attacked.** The test fails when the choice is not written down. It held.

**Found by** a review of `2365766`.
