# The stand-by jury ignored offers of a choice (L13)

**Test:** `TestAStandByAtWorkAnswersAChoice`, in `internal/core/juror`.

**How it showed.** A juror of the stand-by, at work for a silent jury, was offered a choice of an item's holders, and requested nothing.
So while a jury was silent, liars could again [lend an item their loudness](liars-lent-an-item-their-loudness.md), and every other try of a long proof was lost.

**Cause.** Choices and the stand-by were made at the same time. A choice was taken only by the item's own jury.

**Fix.** A juror takes a choice of any item whose proofs it hears.

**Cost.** None.

**Found by** a review of the fix for A12.
