# A saved report stopped counting at a roster change if its holder was down (S10, R15)

**Tests:** `internal/lab/ambush/handover_test.go`, and `TestASavedReportCountsAcrossARosterChange` in `internal/core/peer`.

**How it showed.** Nobody lied. A report was saved in a version's last epoch, and its holder went down. Three more came in the next: the count was 3, and the item was never listed.
And where only one holder had had the new roster, for six epochs, the count was 4 for 5 holders.

**Cause.** Only its holder took a report to the new committees. The count was one committee's median, and a newcomer cannot ask the old ones at all.

**Fix.** The old members hand over their batches, as Copies to the new home or its twin, until their epoch closes. Nothing acknowledges that, so each goes round the batches
from its own place, and a report leaves some member of a committee ten times an epoch. Only what is true under the new version goes, or the sender would be banned.
The count is that of the reports under all versions. A newcomer gives no tally of its first epoch until that has ended.

A trial had holders file their new reports under the old version too. That leaves out newcomers, who are not on it, and versions that spread late.
Refusing a newcomer's tally for good failed `TestRosterChangesUnderLoad`.

**Cost.** For two epochs after a change a member sends on about 280 reports a second at the planned mail, about as many as holders send it. It is capped at four times that.

**Claims** needed more, as the new version could not verify them.

- A claim is now under the key that its holder had at its date, so one under a replaced key is handed over like a stamp (`TestAClaimUnderAReplacedKeyMeetsANewcomers`, `TestAClaimIsUnderTheKeyThatItsHolderHadAtItsDate`).
  That changes the protocol, and `tallyfold verify` reads one more past roster. A thief of the old key gains nothing: the old version took the same claims.
- A drawn claim has the old seed. So its holder files it under both versions at once in the old one's last epoch, and not once that is over (`TestADrawnClaimMeetsANewcomersThoughItsHolderHasGone`).
  That is the same traffic, sooner. Holders also copy their claims of the first epoch back to the old committees.

A holder may go down before it has had the new version. Its drawn claim then meets the others at the old committees, and [so do newcomers' claims](a-leavers-drawn-claim-met-no-newcomers.md).
Nobody else can draw for it. To take both seeds' draws in one proof would give each holder two lots, and nearly double a sampled count; and a seed that never changes lets liars [choose their tickets](liars-chose-their-tickets.md).

**Attacked.** Claims were copied back once, so three seconds of loss left an item unlisted (`TestDrawnClaimsAreCopiedBackAgain`). They now go again every half epoch, on one path to each keeper.
Where claims are drawn, a tally of the first epoch has the holders of two samples. Each is a true holder, and a listing's count rests on one sample.

**Found by** a review of `2365766`.
