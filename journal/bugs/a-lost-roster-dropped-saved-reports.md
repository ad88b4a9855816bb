# A lost roster dropped saved reports (U4)

**How it showed.** With no window, all five members missed nine versions, lost `rosters/`, and installed a new copy. One of an item's three holders lost its disk too. A fourth copy in the same epoch listed nothing.

**Cause.** No node could open the version under which its log had those reports, so none handed them over.

**Fix.** A node copies such reports to the committees of the version in force, if they are true under that.

**Test.** `TestSavedReportsOutliveTheLossOfTheirVersion` (`internal/lab/ambush`).

**Cost.** Each member sends all of them, for up to three epochs. Those of closed epochs are still dropped, and so are drawn claims.

**Found by** a model that tried the journal's suspects, and had not written the code.
