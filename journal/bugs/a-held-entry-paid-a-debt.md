# An entry that was never shown paid its debt (Y66)

**Found by** a model that tested [the lease](../the-lease.md) on real processes, and had not written it.

**How it showed.** Four of seven members were cut off from a version that added four. The new side saved a campaign and certified it, and the cut healed after that had lapsed. Fifteen epochs later the four still denied it, and remembered nothing.

**Cause.** Provers and jurors took any certified entry for listed, though the other side never had this one.

**Fix.** Only a shown entry ends a debt, or makes a late proof a repeat. While one is held, the debt just waits.
Peers can differ on whether an entry was shown before it lapsed. So one that lapses while held leaves a note with no count, and no juror holds pulses back for that item.

**Test.** `TestWhatAVersionCertifiedIsShownThoughItLapsedBeforeThatTookOver` (internal/lab/ambush). Since [the handover](../handover.md) it is `TestWhatAVersionSavedIsShownThoughItLapsedBeforeThatBegan`.

**Cost.** While such a cut lasts, its items are certified again each time that they lapse.
