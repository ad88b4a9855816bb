# Readers saw the ninth Bcc line, and all later ones (M97, M98)

**Found by** a tester of the fix for M69, with real Postfix.

**How it showed.** A script wrote one `Bcc` line for each of 30 recipients, and the reader saw 22 of them. Stock Postfix drops them all.

**Cause.** [The milter removed only eight](more-valid-signatures-were-refused.md), to bound Postfix's work.

**Fix.** It removes up to 2,000, and bounds the work itself: removals times the header's size, to 256 MiB.

**What failed.** With a bound on the work alone, 13,000 empty `Bcc` lines made Postfix's cleanup service abort ("too many reverse jump records"), and the message was refused.

**Cost.** Postfix took 0.08 s for a message with 1,000 such lines.

**Tests.** `TestEveryBccIsRemovedUpToTheLimitsOfPostfix` (`internal/mail/milter`) and `TestBehindPostfixAKnownSenderMaySignItsBcc` (`e2e/mail`).

**Beyond 2,000 (M98).** The recipe now also has Postfix's SMTP and LMTP clients drop `Bcc` and `Resent-Bcc`, which they do in one pass. That covers mail that came while the milter was down too.
Sites must take the new line. `TestMailThatPostfixHandsOnHasNoBccHoweverManyThereWere` (`e2e/mail`) sends 12,000; without it 11,050 arrived.

That leaves `local`, `virtual` and `pipe`, which have no such checks.

We tried a second pass for such messages alone. The milter added a mark, for which `milter_header_checks` gave `FILTER` to a second `smtpd` on loopback, with the stock cleanup service.
With real Postfix, none of 2,001 or 12,000 lines arrived, within 0.3 s. But a message has only one filter. With `-o content_filter` on port 25, as virus scanners are often set up, a message with 2,000 lines
was scanned, and one with 2,001 was delivered unscanned. A way past the scanner for any stranger is worse than a sender's disclosing its own list, so that was dropped.

So the milter now refuses such a message, and tells its sender why (`TestNoReaderSeesABccHoweverManyThereAre`). Stock Postfix would deliver it, but a sender can send again, and cannot take a list back.
It has more `Bcc` lines than twice the recipients that Postfix allows. Lines with no address in them cause no refusal. Having Postfix drop `Bcc` first would instead break the signatures of far commoner mail.
