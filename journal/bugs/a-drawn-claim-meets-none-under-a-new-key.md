# A drawn claim did not meet that of a holder with a new key (T29; T40, open in part)

**Tests:** `TestADrawnClaimMeetsThatOfAHolderWithANewKey`, `TestAClaimUnderANewKeyTakesThePlaceOfOneThatTheOldKeyMadeTooLate` and `TestAHolderWithTwoKeysCountsOnce`, in `internal/lab/ambush`, and `TestAVersionTakesAClaimUnderALaterKeyButNoSecondDraw`, in `internal/rules`.

**How it showed.** Nobody lied. A holder saved a drawn claim, and went down before it had the next version. Three more holders came in that version's first epoch, and one of them had changed its key in it.
Four is the threshold, and the item was never listed.

**Cause.** Only the old committees can have all four, so holders [copy their claims back](drawn-claims-did-not-meet-after-a-late-version.md). Those were under the old key.
The old jury refuses what a replaced key dates after the change (`Version.StillAccepted`), since that key may be anyone's by then.

**Fix.** The copy is signed with the new key, and the old version takes that (`Version.laterKey`). Its first byte says which version has the key, so a peer that lacks that one drops it, and blames nobody.
Its draw is still the old key's, so the holder has one ticket. At a member it [takes the place](the-old-committees-proved-with-reports-that-their-jury-refused.md) of a claim that the old key has dated as late, whether by a thief or before the version came.

**What failed on the way.** Having the old jury take the old key of a member that has stayed: whoever has stolen keys could then list anything for two more epochs after they were replaced.

Taking the draw under the new key and seed too, as a [newcomer's](a-newcomers-claim-met-none-of-two-versions-before.md) is. In the first epoch after the change a liar then has two tickets, one dated on each side of it, and shows the lower.
Among 1,500 peers, 500 that changed their keys proved counts of 636 to 717 for five items. With one ticket each they proved 471 to 500.

**Cost.** A claim's first byte has a new meaning, so the [protocol is now 5](../protocol-version.md#protocol-5).

**A lost key (T40):** `TestADrawnClaimMeetsThatOfAHolderThatHasLostItsOldKey`. Without the old key there is no such draw. The second attempt above passes this test, but no peer can tell a lost key from one that a liar has kept.
We had assumed that the copy needs some draw. It needs none if it takes the highest ticket (`Report.WithoutDraw`): that counts as one holder where all report, and can only lower an estimate, as silence does.

**What remains:** `TestASampledClaimMeetsThatOfAHolderThatHasLostItsOldKey`. Where only a sample reports, by default beyond 35,000 members, the highest ticket is outside it.
Any rule that gives this holder a chance of being in the sample gives the same chance to a liar who says that its key is lost, beside the one that its old key has had. A mark of "lost" in the roster does not help, as the authorities cannot tell either.
So the choice is between one missing report in a proof of about 200, and counts that liars can raise.

**Narrowed.** The services change a key only at the old one's request, so a lost key could be replaced only offline. `draft` and `sign` now refuse that where claims are sampled (`change.TestNoKeyIsReplacedOfflineWhereClaimsAreSampled`). The member joins under a new id, and its claims count as a newcomer's.
That costs its id, even if it still has the old key. What is left needs a key that is lost between `rekey` and the time that this prints.

**Found by** a simulation of random roster changes (T29), and a review of its fix (T40).
