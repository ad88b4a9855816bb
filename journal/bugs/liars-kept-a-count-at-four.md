# Liars kept a count at 4 (A16)

**Tests:** `TestLiarsCannotKeepAListedItemsCountAtFour` and `TestLoudLiarsWhoJoinAnItemHoldNothingBack`, in `internal/lab/ambush`.

**How it showed.** 43 honest peers held an item for two epochs, and its count stayed 4. Liars who were loud at the jury had claimed it.

**Cause.** A recount takes the lowest tickets. Liars chose theirs, so every recount named only liars, and the jury heard none.

**Fix.** Two. Liars [cannot choose their tickets](liars-chose-their-tickets.md), which ends the case that showed it.
But they can still have the lowest by luck, where an item has few honest holders. So on a retry
[the juror chooses](liars-lent-an-item-their-loudness.md): all the quiet holders, and as many others as those can pay for.

**The tests.** Drawn tickets made the first test's flood false, so that it tested nothing. Its liars now make true claims, and it
asserts that a juror takes their junk. It passes with either fix. The second gives the honest holders the worst tickets,
and without the juror's choice it fails with a count of 4.

**Cost.** That of the two fixes.

**Found by** a review of `2365766`.
