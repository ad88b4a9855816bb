# A further stamped copy does not list an item again (Y41)

**Fixed,** unless the holder cannot renew its old stamp.

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** Three relays had a message through one gateway, and a fourth through another. It was listed, and lapsed. The fourth then had a copy through the first gateway. Lookups stayed `not_popular`, with `remembered`.

**Cause.** A proof has one report of each holder, and needs a fresh one and two sources. Here one holder must give both.

**Fix.** A renewal is fresh, and has its original's source. So a holder keeps its own stamps, and renews those of other sources beside a fresh one, while the item is unlisted.
It stops at as many sources as a listing takes: if the other holders cannot do without it, they lack one of those. On seven real processes the item was popular again after 6 s, and without the fix not in 30.

**Two holes (Y100, Y101).** A model that attacked the fix, and had not written it, found that no stamp for a former id was renewed, and none beside a copy that was itself late. Both are now. Only an item's last copy calls for renewals when it is late, or those would call for each other.
Both of its scripts pass, and `TestAFurtherCopyListsALapsedItemAfterItsRelayWasAway` has the two cases. A former id's renewal gets no receipt: it goes on every path, once in each of two epochs.

**Rejected on paper.** Putting those stamps in the committee's store would make every sum between partners differ, and let a large relay fill its own room as a member. So they have a store of their own.

**Cost.** With a window and two sources or more: 320 bytes of memory and a record in the log for each of a relay's stamps, up to 96 MiB. Each of its reports is read back twice. An unlisted message that comes again through another gateway costs a renewal, in each of two epochs.

**What remains.** A renewal in its original's last epoch is lapsed, and is in no proof. A relay that has lost its disk, or had no room, has the stamp only if its committee keeps the item.
Both need a proof with two reports of one holder, which jurors must refuse under protocol 7.

**Tests.** `TestAFurtherCopyThroughAnotherSourceListsALapsedItem` (internal/lab/ambush). `TestAFurtherCopyProvesAnItemThoughItsHoldersOldStampIsNeeded` (internal/core/prover) is expected to fail.
