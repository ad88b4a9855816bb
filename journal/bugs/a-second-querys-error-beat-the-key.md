# An error for a repeated query beat the first one's key (M105)

**Found by** a tester of the fix for M94, with real Postfix.

**How it showed.** A known sender was marked if the resolver answered after 1.5 s, and refused the repeat at once, as a rate limit might.

**Cause.** The first reply for a name ended the wait.

**Fix.** A failure ends it only if no other query for that name is open. "No such name" still does at once.

**Cost.** Such a message can wait out its 3 s.

**Test.** `TestAnErrorForARepeatedQueryDoesNotBeatTheKey` in `internal/mail/scan`.
