# A local user could borrow another message's header by SMTP

**Found by** a model that read the changed tests, and had written none of them. It was never released.

**How it showed.** A case of `TestOnlyAMessageThatHasPassedKeepsItsHeader` had been moved from SMTP to `sendmail`. Put back, with a `Received` line that names an earlier message's queue id, it failed: another author got that message's header. It was not tried through Postfix.

**Cause.** [The new test for a later pass](accepted-mail-was-judged-again.md) compared the authors only for `sendmail`.

**Fix.** They are compared for every client on loopback. A mark stays whoever the author is, or a spammer could shed it by a `From` that gets rewritten.

**Tests.** That case, and `TestAnotherAuthorShedsNoMarkAndBorrowsNoFavour`.

**Cost.** Unmarked mail whose `From` a content filter rewrites arrives with no header.

**What remains.** With a queue id that the milter does not remember, it keeps whatever header a client on loopback gives it, as it must for a filter after a restart. Only the guide's `header_checks` remove that one (U11).
To remove it in the milter would take a true score or `allowed` from mail that is in a filter during a restart, which `TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted` forbids. A signed header would not do, since a filter may change all that could be signed. While the milter is down, none of our code runs.

**Expected to fail:** `TestAClientOnLoopbackCannotForgeAHeaderThoughPostfixHasNoChecks`.
