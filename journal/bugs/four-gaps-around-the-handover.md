# Four gaps around the handover (K210, K211, K212)

**Found by** a model that had not written the code, in [its check from outside](../promise-check-of-protocol-8.md). It found the first two by reading, and the others in runs. Nobody lies in any, and nobody is written off.

## A member handed over to a version that it could not keep (fixed)

**Test:** `TestAMemberHandsOverToNoVersionThatItCouldNotKeep`, which fails without the fix.

A handover vote promises to sign no more heads of the old version. Nothing records that promise but the next roster's file, and the vote did not wait for that.
Three of seven members were cut off. The other four handed over to a roster of fourteen, one of them with a full disk. Its operator freed some space and restarted it, and it could then reach only the three.
Those four were a quorum of the old version, and the other ten a quorum of the new. Each side denied the other's listings: 620 of 8,161 lookups of a shown item, on real processes.

**Fix.** The node tells the core which version is on its disk. A witness signs no handover or closing head until the next one is. The same run then had no denial, since the new version did not begin before the heal.
Logging a record of the new version would have needed no new input. But the sync would then fail for good on a full disk, where a node now goes on and tries the roster again.

## A restored member has forgotten its handover (K210, fixed)

The same, but the fourth member is restored from a backup that lacks the version: 483 of 7,045 lookups. It is unsound at first, as are the three, but all are sound after four epochs. That rule is about lost listings, which expire. A promise does not.

**Fix.** Such a member [signs nothing](../mending-the-handover.md#a-disk-that-forgets-a-promise-k210) until it has heard enough others to meet every majority without itself: four of the other six. That has a cost (K213), and leaves a little (K214).

## A late version turns popular into reported (K211, fixed)

Four claims are popular among seven, and not among fourteen. An entry has an epoch and no version, so the bar goes by the version that was due in that epoch. `Bars.WentOn` keeps the old bar only where that is the higher.
So what the old side showed as `popular` while the version waited is `reported` once it has that roster, and `verify` refuses the certificate that it gave. The listing is remembered as popular, so its mail scores 2 and not 3. The page on rosters had said that the old bar stands.

**Fix.** An entry [keeps its version](../mending-the-handover.md#whose-bar-judges-an-entry-k211).

## Reports are saved under a version that has not begun (K212, open in the old plane)

The old plane counts under the version that is due. So the side that waits for a handover gives receipts under the new version, while the old side, which is rightly current, signs tallies that lack those reports: 15 of 149.
546f15f5 did the same (9 of 148), as a part of T27. The handover closed T27 only for listings. The plane of streams counts under the version that has begun, and passes both the test and the run.
