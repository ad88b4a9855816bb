# A log that was newer than the rosters crashed every start (O403)

**Fixed.** **Found by** a model that had not written the code, on real processes.

**How it showed.** A member was down while a roster version began, and started with a full disk. After its operator had freed space, it panicked at every start. So did one whose latest roster file was removed, or whose `rosters/` came from an older copy.

**Cause.** The log is synced before the rosters are, and its ring needs no new space. So it can have updates of a version that the folder lacks. A comment said that a start skips those, and nothing did. Their entries were looked up in a table of the known versions' bars.
The shelves could be ahead too. The member then counted under an earlier version than its statement's last, which the plane takes for impossible.

**Fix.** Members and followers replay no update of a version that they lack, and fetch it again once the roster has come. A member whose log or shelves name such a version starts as a restored one, since a part of its folder is old. An unknown version has an unknown bar.

**Cost.** Such a member is not ready until it has compared its reports with its committee.

**Tests.** `TestAMemberWhoseRostersAreOlderThanItsLogMendsItself`, and `follower.TestAFollowerStartsThoughItsRostersAreOlderThanItsLog`.
