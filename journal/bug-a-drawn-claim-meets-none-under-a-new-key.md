# A drawn claim does not meet that of a holder with a new key (T29, open)

**Test:** `TestADrawnClaimMeetsThatOfAHolderWithANewKey`, in `internal/lab/ambush`. It is expected to fail.

**How it showed.** Nobody lied. A holder saved a drawn claim, and went down before it had the next version. Three more holders came in that version's first epoch, and one of them had changed its key in it.
Four is the threshold, and the item was never listed.

**Cause.** Only the old committees can have all four, so holders [copy their claims back](bug-drawn-claims-did-not-meet-after-a-late-version.md). Those are under the old key.
The old jury refuses what a replaced key dates after the change (`Version.StillAccepted`), since that key may be anyone's by then.

**What was tried.** The old jury was made to take the old key of a member that has stayed. That passed the test, and 11 of the 12 random runs that had shown the bug; in the other the holder was a newcomer too, which the trial left out.
It was not kept. Whoever has stolen keys could then go on listing anything for two more epochs after they were replaced, which is a worse answer than this one.

**What is left to try.** Have the old version take such a claim under the new key and seed, as it does a [newcomer's](bug-a-newcomers-claim-met-none-of-two-versions-before.md).
A peer that lacks the new version tells a newcomer's claim from a forgery by its id. This one would need a mark in the evidence, which changes its format.

**Found by** a simulation of random roster changes.
