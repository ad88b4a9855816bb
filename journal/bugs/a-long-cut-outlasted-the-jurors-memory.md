# A long cut outlasted the jurors' memory (Y21)

**Fixed,** up to a week of default epochs, or four million listings.

**Found by** a model that tested [late proofs](../late-proofs.md), and had not written them. Those had caused it, since holders no longer renew what is saved.

**How it showed.** Seven of 24 members, who were most of a committee, were cut off for 74 epochs, and saved a campaign. After the heal its tally was 5, and it was never listed.

**Cause.** Jurors kept lapsed entries for 64 epochs in which juries worked, and took any older proof for a replay. We had thought of outages, in which no jury works, and not of a cut in which the other side's do.

**Fix.** They keep them for as long as a proof is valid, as far as 32 MiB allow.

**What remains.** At the planned 167 listings a second, that memory is full after seven hours.

**Tests.** `TestWhatTheSmallerSideSavesOutlastsALongCut` (internal/lab/ambush), `TestWhatLapsesIsKeptForAsLongAsAProofIsValidOrThereIsRoom` (internal/core/list).

**Cost.** The memory is not on disk. So after most jurors have restarted, a true item of the last week can be listed once more, and not only in the next 64 epochs.
