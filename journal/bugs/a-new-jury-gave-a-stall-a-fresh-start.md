# A new jury gave a stall a fresh start (P17, A21)

**How it showed.** A jury that stalled shortly before an epoch ended showed after 19 to 23 s, where 12 s are promised; or after 30 s, not 27, if it listed the liars' items.
With a stand-by that stalled too, it took 18 s (A21).

**Cause.** Provers handed the next jury only what had waited 9 s. The rest came with their next tries, and then waited anew. A stand-by made a checkpoint as soon as it was called, before any proof had reached it.

**Fix.** Provers hand on what has waited 3 s, also after the epoch has ended. What a jury gets of an earlier epoch in its first 4 s counts as having waited 3 s, or since its oldest report.
A stand-by leaves a second for proofs to come, and counts the jury's silence as part of their wait.

**What would not do.** Handing on sooner is not enough: an item that is proved in an epoch's last moment must wait somewhere, and the new jury has to count that.
Counting all of it as having waited 9 s held a busy jury's first checkpoint up by seconds.

**Tests.** `TestANewJuryGivesAStallNoFreshStart`, `TestAStandByThatListsNothingKeepsNoPeerCurrent`, and the scene `stalled_jury`.

**Cost.** A backlog is proved once more at the end of an epoch. A stand-by's first checkpoint comes up to a second later.

**Found by** the promise check (P17), and a review of the fix for K7 (A21).
