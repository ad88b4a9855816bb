# Holders were saved at different fallbacks, and the item was never listed (P2)

**Tests,** in `internal/lab/ambush`: `TestHoldersThatAreSavedAtDifferentFallbacksAreCountedTogether`, `TestHoldersMeetAtOneFallback`. Scene: `two_fallbacks`.

**How it showed.** A home was down, and nobody lied. One holder's try at the first fallback was lost to a short cut, so it was saved at the second. The other three were saved at the first. No committee had all four.

**Cause.** Each try took the next fallback, and skipped those that this holder remembered as failing. Once one had signed, only the home was sent copies.

**Fix.** A report's keepers are its committees from the home up to the last that it was sent to, with none left out. One that is skipped gets Copies, and all are in the holder's rounds.
So the earliest committee that saved any of an item's reports is a keeper for every holder, however many before it are down. The test has the twin down too.

**Cost.** One more set of copies for each fallback that is skipped, and a visit to it in each round. A holder no longer sends the home copies after a fallback's receipt: the rounds do that.

**Attacked.** It held. But its test passed without it, as other rules bring the reports together too. `TestAHolderKeepsItsReportAtTheFallbacksThatItPassed` takes those away.

**Found by** a review of `2365766`.
