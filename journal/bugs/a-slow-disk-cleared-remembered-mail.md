# A slow disk cleared remembered mail, and taught its sender (D15)

**How it showed.** In tests, after the fix for D10. While past listings could not be read, the milter said `not_popular` of a remembered campaign, the DNS list NXDOMAIN and the Pyzor port 0.
Worse, such mail counted as accepted, so its sender could become a known one, whose mail is never looked up again.

**Cause.** A lookup that gave up on the disk said so in `memory_unread`, which only the API's own clients saw.

**Fix.** For mail, an unlisted key whose past cannot be read is `stale`: SERVFAIL, or Pyzor's 503. That teaches nothing. Listed keys are marked as ever, and `tallyfold check` says what it could not read.
A file that cannot be read at all counts only until its notes would have been too old.

**Tests.** `TestFindings`, `TestOnlyAlignedMailThatWasFoundUnlistedTeaches` (`internal/mail/judge`); `TestAnItemIsNotDeniedWhilePastListingsCannotBeRead` (`inlet`); `TestAFileThatCouldNotBeReadIsNeitherOverwrittenNorGivenUp` (`remember`).

**Cost.** No sender is learnt meanwhile. After a bad sector that can last seven days, unless the operator deletes the file.

**Found by** a developer who was mending or attacking the code beside it.
