# A vote changed more than it said (J45, J46)

**Found by** models that tested the operator's tools, and had not written them, as leads. Both then showed in tests, and another such model showed them on real processes.

**How it showed.** A size that a lone authority had voted for lapsed after it added a second authority. A vote for `hops=2`, a smaller `sample` or larger committees was accepted, though it ends or shortens the window, and so drops saved reports.

**Cause.** A size needs a quorum's votes in every version, and the new authority raised the quorum and had none. The window is cut to what fits, and only a vote for the window itself was checked against that.

**Fix.** An added authority begins with a vote for each unusual size in force. `vote` refuses a size that cuts the window, until that has been shortened by a vote of its own.

A tester of this fix voted for `sample=7` among seven, which cut the window at the next join (J64). The check is now made for every version, and such a size gives way.

**Tests.** `TestAStandingSizeGivesWayToTheWindow`, `TestAVotedSizeOutlastsANewAuthority` (internal/authority/service), `TestNoVoteForAnotherSizeCutsTheWindow` (internal/authority/change).

**Cost.** An authority that is added offline also votes for the sizes that were meant for that version alone.
