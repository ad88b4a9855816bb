# A paused milter reported old mail in the epoch of waking (M53, M56)

**Found by** a tester who attacked the fix for M32, on real processes.

**How it showed.** SpamAssassin asked a paused milter's scan port about a message, and gave up. Resumed eight epochs later, the milter reported it, and so completed a listing.

**Cause.** The request and its stamps were dated after the request had been read, however long it had lain in the socket.

**Fix.** The kernel says how long ago a request's latest bytes came, and both dates are set back by that much.

**Cost.** One system call for each request. Only Linux tells that time.

**Test.** `TestARequestThatWaitedOutAPauseKeepsItsDate` in `internal/mail/scan`.

**That left the milter protocol (M56).** A message that was being handed over when the pause began was dated on waking. So, by either door, was one that was being scanned.
Now a message is dated by its first line, before it is scanned. The kernel dates nothing in a Unix socket, so the process looks at its clock ten times a second: a first line that it reads within 5 s of a pause of over 1 s
is dated at the pause's start, but never before the envelope, whose answer the mail server awaited. To date all mail by its envelope would let a sender escape the count by sending slowly.

That date is always within the message's own SMTP transaction. It is early, and the copy may go uncounted, if the sender was silent from before the pause until just after it.

The tests are `TestAMessageThatWaitedInTheMiltersSocketKeepsItsDate` and `TestOnlyWhatIsReadSoonAfterAPauseIsDatedBeforeIt` (`internal/mail/milter`), and `TestAMessageKeepsItsDateHoweverLongItsScanTakes` (`internal/mail/scan`).
The first once had a listener sleep in `Accept`, while a whole conversation waited. No mail server sends so, and nothing can tell that sleep from an idle listener. It now stops a real process, between the envelope and the text.
