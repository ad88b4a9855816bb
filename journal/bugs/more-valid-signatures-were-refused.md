# A known sender was marked for its domain's letters, or for a field that the server removed (M67, M68, M69)

**Found by** a tester, with real Postfix and Exim.

**How it showed.** Validly signed mail of a known sender was taken as unsigned if it came from `news@bücher.example` (M67); behind Exim, if it signed `Envelope-To` or `Delivery-Date` (M68); and behind Postfix, if it signed `Bcc` or `Content-Length` (M69).

**Cause.** A signature names a domain in its `xn--` form, and the author's was not converted. And the servers remove those fields before a filter sees the message, as they did [`Return-Path`](a-signed-return-path-was-dropped.md).

**Fix.** An author's domain is converted, and so is that of an entry in the allow list. Exim's recipe removes its two fields after the scan.

**Attacked.** An entry such as `*@*bücher.example` then matched nothing, since a part of a label has no ASCII form. Senders' patterns are now matched in Unicode, unless they have a part of an `xn--` label (`TestAWildcardMatchesWithinAnInternationalLabel`).

**Cost.** Exim sites must take the new recipe, which leaves those fields on mail that does not come by SMTP.

**Tests.** `TestAnAuthorsDomainIsAlignedInEitherOfItsForms` (`internal/mail/scan`) and `TestBehindEximAKnownSenderMaySignTheFieldsThatEximRemoves` (`e2e/mail`).

**Postfix (M69).** An empty `message_drop_headers` would show every reader the `Bcc` of the relay's own users. So the recipe gives port 25 a cleanup service of its own, which drops nothing, and the milter removes those fields after the scan.
Postfix sites must take the new recipe. While the milter is down, mail that comes by port 25 keeps its `Bcc` and `Content-Length`. [Only so many](readers-saw-the-ninth-bcc.md) are removed, since each removal has Postfix read the header again; our first version rejected mail with over 100.
`TestBehindPostfixAKnownSenderMaySignItsBcc` (`e2e/mail`) runs the guide's commands.
