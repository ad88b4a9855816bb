# At a stale node a withdrawal brought nothing back (Z312)

**Found by** a model that had not written the code.

**How it showed.** A sweep moved mail on the site's reports, and left it in Junk once they were withdrawn.

**Cause.** A stale answer ended the search before withdrawals were looked at.

**Fix.** A withdrawal counts while stale too, unless this node remembers a listing of the message. Otherwise each restart would bring the network's spam back for a minute.

**Cost.** None.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`.
