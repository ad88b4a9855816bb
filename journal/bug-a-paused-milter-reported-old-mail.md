# A paused milter reported old mail in the epoch of waking (M53, M56)

**Found by** a tester who attacked the fix for M32, on real processes.

**How it showed.** SpamAssassin asked a paused milter's scan port about a message, and gave up. Resumed eight epochs later, the milter reported it, and so completed a listing.

**Cause.** The request and its stamps were dated after the request had been read, however long it had lain in the socket.

**Fix.** The kernel says how long ago a request's latest bytes came, and both dates are set back by that much.

**Cost.** One system call for each request. Only Linux tells that time.

**Test.** `TestARequestThatWaitedOutAPauseKeepsItsDate` in `internal/mail/scan`.

**Still open (M56).** The milter protocol's socket has no such date, so a message that was being handed over when the pause began is dated on waking: `TestAMessageThatWaitedInTheMiltersSocketKeepsItsDate` (`internal/mail/milter`) is expected to fail. So, by either door, is one that was being scanned. That is at most one for each open connection, since a mail server sends nothing on a new one until it is answered. What is left to try is that the process notices its own pauses, and reports nothing from a connection that is older than the last.
