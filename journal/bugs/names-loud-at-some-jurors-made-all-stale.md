# Names that were loud at only some jurors made every peer stale (A24)

**How it showed.** With no peer down, liars made a few of their names loud at the first ranks, and showed the last ranks a long proof in those names. These were stuck, nobody listed it, and all 68 honest peers went stale.

**Cause.** Each juror has levels of its own. One that waits for a listing holds back its votes for checkpoints, though others may refuse to verify that item. This came with the fix for A10, which mends a wrong answer, and stays.

**Fix.** Only a first proof can make a juror stuck. Those spread among mates and are served under their own names, so their levels agree within a committee. A stuck juror tells the first ranks again every 3 s.

**What was left.** Lying jurors could propose junk to some committees alone, until those had spent all that they allow for others' proposals. The rest were then stuck on an item in the same names.
They cannot give up on it: that is just what they see when liars bury a real item.

**Fix for that.** Each of the first twelve ranks has an allowance of its own at every voter, a quarter of the planned rate, for first proofs that the ration refuses. Liars cannot spend an honest rank's.
Their names are plain in items at about the planned rate at most, so four honest ranks are enough. Levels for each rank would have let every liar among them list junk at twice the planned rate.

**Tests.** `TestNamesThatAreLoudOnlyAtTheProposersMakeNobodyStale`, `TestNamesThatAreLoudInSomeCommitteesMakeNobodyStale`, `TestAStreamInNamesThatAreLoudInSomeCommitteesMakesNobodyStale`.

**Cost.** The proof that carries a listed item into its next epoch holds no checkpoint up, if it is a long one. Each liar among the first ranks can list more junk, at a quarter of the planned rate.
In one jury of 260, under four of the first twelve are honest, and a stream of such items may outrun their allowances for that epoch. That was not tested.

**Found by** a review of the fix for A10.
