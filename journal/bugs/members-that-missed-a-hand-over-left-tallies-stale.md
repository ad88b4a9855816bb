# Members that missed a hand-over left tallies stale (W307)

**Fixed.** **Found by** a model that had not written the code, among 36 real nodes.

Seven members were down from before a version until 16 epochs into it, and were most of one new committee. They came back with their disks. A third of the tallies then stayed stale for all 54 epochs that were watched, while every node was ready, and none warned.

**Cause.** A peer guessed from its neighbours that everybody had inherited, and released its rows. Its word on the last version went with them, so the seven could never inherit.

**Fix.** A release waits for [the end of the hand-over](../the-end-of-a-hand-over.md), which takes half of every committee. A member that cannot inherit warns.

**Cost.** While most of any committee are away nobody releases, unless its disk is half full. Each version takes a further round of visits, which bring no rows.

**Tests.** `TestMembersThatMissAHandOverInheritOnceTheyAreBack` and `TestMembersThatCannotInheritSaySoUntilTheyHave`.
