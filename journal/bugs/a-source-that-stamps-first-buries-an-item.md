# A source that stamps first buries an item (P60)

**Test:** `TestASourceThatStampsFirstBuriesNothing`, in `internal/lab/ambush`.

**How it showed.** Of three sources, two delivered a campaign to all 24 honest peers, a second apart. Every stamp was accepted. The item was never listed.

**Cause.** A holder makes one report for each item and epoch, and a member stores one. A stamp from another source is [only a spare](a-second-sources-stamp-was-taken-for-a-repeat.md).
So a proof could name only the first source. One source can no longer list an item, but it can now bury any that it can deliver first.

**Fix.** Each source's stamp is a report like any other, with its own slot, name, receipt and share of its holder's room. A prover matches holders to sources.
That replaced the spares, their copies when a source was retired, and the rule by which one report took another's slot.
A holder that gets one item through two gateways now costs twice as much. Letting a hash choose one source for each holder would cost nothing, but by arithmetic four holders of two sources choose alike once in eight times.

**Found by** reading the rule for several sources beside T24.
