# Names that were loud at only some jurors made every peer stale (A24)

**Narrowed.**

**How it showed.** With no peer down, liars made a few of their names loud at the first ranks, and showed the last ranks a long proof in those names. These were stuck, nobody listed it, and all 68 honest peers went stale.

**Cause.** Each juror has levels of its own. One that waits for a listing holds back its votes for checkpoints, though others may refuse to verify that item. This came with the fix for A10, which mends a wrong answer, and stays.

**Fix.** Only a first proof can make a juror stuck. Those spread among mates and are served under their own names, so their levels agree within a committee. A stuck juror tells the first ranks again every 3 s.

**What is left, and why.** Lying jurors can propose junk to some committees alone, until those have spent all that they allow for others' proposals. The rest are then stuck on an item in the same names.
They cannot give up on it: that is just what they see when liars bury a real item. It costs time, and no right answer. Left to try is a voter that keeps levels for each of the first ranks,
and verifies whatever is quiet by its proposer's. Then no honest proposal is refused, but each liar among those ranks can list junk at twice the planned rate, which breaks the list's bound.

**Tests.** `TestNamesThatAreLoudOnlyAtTheProposersMakeNobodyStale`. Open: `TestNamesThatAreLoudInSomeCommitteesMakeNobodyStale`.

**Cost.** The proof that carries a listed item into its next epoch holds no checkpoint up, if it is a long one.

**Found by** a review of the fix for A10.
