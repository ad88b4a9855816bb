# A new majority waits for the old one (Y63, Y65): open

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** Three members grew to nine, and two of the three crashed just before. The seven showed nothing new for 15 epochs (Y63). In a split of that shape the old side denied what the new side's memory had, what further copies kept listed there, and from the sixteenth epoch what it listed (Y65, which is T27).

**Cause.** The two runs look the same to the new side. [The lease](../the-lease.md) has it wait, for as long as a closing head is needed.

**Fix, in part.** Until a version has taken over, an entry that only prolongs a listing waits too. That delays counts by a lease at most, in a version's first seconds.

**The rest is a conflict.** The old side sees what it would if a minority were down, and must then deny (time spent stale). The new side sees what it would if the old were down for good, and must then list (promise 1). A longer wait narrows T27 and widens Y63, and a shorter one does the opposite.
An entry that lapses while held still goes to the new side's memory. It is true, and to drop it would be a loss.

**Tests.** `TestASplitOverAVersionProlongsNoListingThatTheOldSideDenies`. Expected to fail: `TestANewMajorityFlagsThoughMostOldMembersAreDown`, `TestMembersThatAreWrittenOffBehindACutDenyNoListing` and `TestASplitOverAVersionThatLastsSixteenEpochsBringsNoDenial`.

**Cost.** Y63 is a cost of the lease.

**Since then.** [The handover](../handover.md) has closed T27. Y63 now lasts until a write-off, and the write-off's case is part of D37.
