# Liars outbid an item's holders, and it was denied (A23)

**How it showed.** Honest jurors were no majority. Liars who also held a real item proved it with a higher count, in names that were loud. Peers denied it for 40 s, until the test ended, and were not stale.

**Cause.** A juror kept only an item's highest proof, and took a lower one for no news. An item with loud holders holds no checkpoint up.

**Fix.** While an item is unlisted, a juror keeps a first proof with ordinary holders beside the highest, whichever came first, and proposes it if the highest is loud or has sunk (`juror/outbid.go`).

**Left.** Liars whose own first proof comes first, in quiet names that they then make loud, gain the time until an honest member's next try. We have not played that.

**Test.** `TestLiarsWhoOutbidAnItemsHoldersDoNotHaveItDenied`.

**Cost.** Such an item takes one more proof to verify, and is listed with the lowest count a moment before its recount.

**Found by** a review of the fix for A10.
