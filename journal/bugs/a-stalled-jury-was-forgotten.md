# A stalled jury was forgotten every third epoch (Q5)

**Fixed.**

**Found by** a model that tested the guards against liars, and had not written the code.

**How it showed.** Of twelve members four lied and two were down, and the liars buried a campaign. Nodes were stale after 11 s, as they should be. Three epochs later they were current again, and denied it for 11 s.

**Cause.** Provers dropped the item when its epochs closed. Its holders' renewals then began a new wait.

**Fix.** The item becomes [a debt](../late-proofs.md), which is handed to each next jury before that sits, like any first proof.

**Test.** `TestAStalledJuryIsNotForgottenWhenTheItemsEpochCloses` (internal/lab/ambush).

**Cost.** Such a network is now stale for as long as the stall lasts, with no window too.
