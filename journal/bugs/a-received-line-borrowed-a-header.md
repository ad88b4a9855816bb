# A `Received` line borrowed a header, or skipped the scan (F40, F44, F46, F47, F70, F73)

**Found by** models that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A stranger on a private address named an earlier queue id, and got that message's `allowed` (F44). A user's letter got a spam's mark behind a content filter, when Postfix used a queue id again (F40). A spam whose `From` Postfix completed lost its mark on the way back by `sendmail` (F47).
Two leads came from reading: a forged line that came by loopback skipped the scan, and mail from one Exim to another was judged twice (F46).

**Cause.** A queue id was taken for secret and unique, and is neither. A line in an unknown form was passed over, so the stranger's own below it was believed. The scan port knew of no later pass.

**Fix.** The milter and the scan port share one rule, in `internal/mail/site`. A private address that is not named may pass on only the very message that is remembered. At first we believed it of nothing, which bounced an unnamed backup host's mail again (E17). A score stays whoever the author is. Every pass is noted, with its client, which the line must name. The search ends at a line whose client cannot be read. On the guide's port 25, and behind Exim, loopback is believed only of a pass that is remembered, with the same body.

**Tests.** `TestAClientThatMayBeAStrangerPassesOnOnlyTheVerySameMessage`, `TestAnotherAuthorShedsNoMarkAndBorrowsNoFavour`, `TestOnlyAMessageThatHasPassedKeepsItsHeader`, `TestAQueueIdThatIsUsedAgainBringsNoMark`, `TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted`, `TestMailFromOneEximToAnotherIsJudgedOnce`.

**Cost.** One more setting. Mail that returns to port 25 by loopback, after a restart of the milter, is judged again.

The next tester got past the test of the body by a line that said `ESMTPSA` (F70), and had Postfix's own line misread by the greeting `by` (F73). The body now comes first, and the greeting is skipped. The same tests have those cases.
