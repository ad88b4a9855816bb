# Forgeries that were taken on trust misled the prover (S40, S41)

**Tests:** `TestADripOfForgeriesHoldsNoCountDown` and `TestAForgeryOfALaterEpochShortensNoListing`, in `internal/lab/ambush`.

**How they showed.** Liars slipped a member one forgery before each recount, far too few for a spot check, and 40 holders kept a count of 4 (S40).
One forgery dated in the next epoch made a listing lapse two epochs early (S41).

**Cause.** The prover decided on [unverified reports](../trust.md). We had thought that a spoilt recount could wait for its next try, but each try can be spoilt.
And it looked for a missing entry only in the epoch after an item's newest report, which a forgery moved for good.

**Fix.** Unverified reports only say whether to look: a plan that is news has its reports verified, and is made again if any was false.
The newest epoch is only a bound, and every open epoch that the list does not cover is tried.

**Found by** an attack on `5545b4c5`.
