# Readers saw the ninth Bcc line, and all later ones (M97, M98)

**Found by** a tester of the fix for M69, with real Postfix.

**How it showed.** A script wrote one `Bcc` line for each of 30 recipients, and the reader saw 22 of them. Stock Postfix drops them all.

**Cause.** [The milter removed only eight](bug-more-valid-signatures-were-refused.md), to bound Postfix's work.

**Fix.** It removes up to 2,000, and bounds the work itself: removals times the header's size, to 256 MiB.

**What failed.** With a bound on the work alone, 13,000 empty `Bcc` lines made Postfix's cleanup service abort ("too many reverse jump records"), and the message was refused.

**Cost.** Postfix took 0.08 s for a message with 1,000 such lines.

**Tests.** `TestEveryBccIsRemovedUpToTheLimitsOfPostfix` (`internal/mail/milter`) and `TestBehindPostfixAKnownSenderMaySignItsBcc` (`e2e/mail`).

**Still open (M98).** `TestNoReaderSeesABccHoweverManyThereAre` is expected to fail. What is left to try is a recipe that passes mail through a second cleanup service after the scan.
