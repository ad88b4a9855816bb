# A jury that listed nothing kept peers current (A10, P9)

**How it showed.** With a sixth down, honest jurors were no majority. Liars voted only for empty proposals, and every peer denied an item
that all of them had, for two epochs. With two juries, one that got no votes was hidden by the other.

**Cause.** Any update kept the list fresh, and half of the juries were enough.

**Fix.** Only a checkpoint keeps a peer current, and a juror votes for none while a first listing of ordinary holders has waited 9 s, or 3 s with
nothing listed. An unlisted item is `stale` if its own jury has no fresh checkpoint, and so then are `/v1/popular` and `/v1/changes`.

**What failed on the way.** Liars who also voted for their own items got a fresh start from each epoch's jury, and the item was denied for 46 s of 120.
Provers now [hand what waits](a-new-jury-gave-a-stall-a-fresh-start.md) to the next jury. A batch of lookups said `"stale": false` above results that were `stale`; the scene `rollback` showed that.

**Left.** An item is still denied for up to 12 s after it is proved, or 27 s while the jury lists others. One with loud holders holds no checkpoint up.
Liars who make their names loud at only some committees of a jury [can leave the rest stuck](names-loud-at-some-jurors-made-all-stale.md), and peers stale.

**Tests.** `TestAJuryThatListsNothingKeepsNoPeerCurrent`, `TestOneJuryOfTwoDoesNotVouchForTheOthersItems`, `TestAJuryThatListsOnlyTheLiarsItemsKeepsNoPeerCurrent`,
the doubting rows of the API's `TestCalls`, and the scene `stalled_jury`, in which nodes are now stale.

**Cost.** A jury that is far behind now makes peers stale. The rest is [that of checkpoints](peers-behind-liars-denied-listed-items.md).

**Found by** a review of `2365766`.
