# A long cut outlasted the jurors' memory (Y21)

**Fixed,** up to a week of default epochs, or four million listings.

**Found by** a model that tested [late proofs](../late-proofs.md), and had not written them. Those had caused it, since holders no longer renew what is saved.

**How it showed.** Seven of 24 members, who were most of a committee, were cut off for 74 epochs, and saved a campaign. After the heal its tally was 5, and it was never listed.

**Cause.** Jurors kept lapsed entries for 64 epochs in which juries worked, and took any older proof for a replay. We had thought of outages, in which no jury works, and not of a cut in which the other side's do.

**Fix.** They keep them for as long as a proof is valid, as far as 32 MiB allow.

**What remains.** At the planned 167 listings a second, that memory is full after seven hours. With a window, holders that are still there renew their reports, and need none of it.

**Why it remains.** A juror whose memory is bounded must forget some listing. The replay of that one's proof, and the first proof of an item that was never listed, then find it in the same state.
If it hears them, liars list lapsed items at will, and reports of spam refuse mail again, against the promise that a lapsed listing refuses none. If not, promise 1 breaks. A week at the planned rate would take 800 MB at each member.

**Tests.** `TestWhatTheSmallerSideSavesOutlastsALongCut` (internal/lab/ambush), `TestWhatLapsesIsKeptForAsLongAsAProofIsValidOrThereIsRoom` (internal/core/list), and there `TestALateProofIsHeardHoweverMuchHasBeenListedSince`, which is expected to fail.

**Cost.** The memory is not on disk. So after most jurors have restarted, a true item of the last week can be listed once more, and not only in the next 64 epochs.

**Since then,** [filters](../open-wrong-answers.md#y21-is-fixed) have closed what remained, and that test passes.
