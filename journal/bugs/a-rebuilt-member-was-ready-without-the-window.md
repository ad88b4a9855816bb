# A rebuilt member was ready without the window (O300, H304, L305)

**Fixed.** **Found by** three models that had not written the code, each by itself, on real processes.

In a roster version's first two epochs, a member with an empty `data/` said `ready` within 2 s, with under 5% of its reports. An operator who followed the manual then went on to the next disks. Of 10,560 saved reports 9,700 were lost, and 20 of 20 campaigns were denied after their fourth copy.

**Cause.** A Level leaves out the rows that are yet to be dealt, and says so by raising `past`. Readiness looked only at `own`.

**Fix.** A member that is new, or has lost what it kept under an earlier version, is not ready until [the hand-over has ended](../the-end-of-a-hand-over.md).

**Cost.** Early in a version such a member is unready for two or three epochs. Hello and Level each gain a byte.

**Tests.** `TestAllDisksCanBeReplacedAsAVersionBegins`, `TestLiarsMakeNoMemberReadyWithoutTheWindow`, `TestAWipedMemberIsNotReadyWhileFullMachinesHoldAHandOverUp` and `TestANewcomerIsNotReadyWithoutTheWindowThoughAFurtherVersionHasBegun`.
