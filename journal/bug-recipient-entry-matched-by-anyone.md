# Any sender could match `recipient abuse@*` (M3)

**How it showed.** `RCPT TO:<abuse@x<reader@relay.example>>` was delivered to the reader, as allowed mail.

**Cause.** Postfix shows a milter the address as the client wrote it, and that text went to the pattern.

**Fix.** The node is told of an envelope only if every address is plain: one `@`, and only the characters of an atom, without `%` and `!`, by which a server may route.
The recipe for Rspamd took the quotes off an address and joined all with commas, so one address could pass for two; it now sends each as written.
The recipe for Exim replaces control characters before they reach a header of its request.

**Cost.** A `recipient` entry no longer matches an address that needs quotes, or has a literal for its domain.

**Tests.** `TestARecipientEntryAllowsOnlyMailToThatRecipient` and `TestRspamdPassesOnARecipientAsItWasWritten` in `e2e/mail`;
`TestTheNodeIsToldOnlyOfAnEnvelopeOfPlainAddresses` in `internal/mail/scan`.
