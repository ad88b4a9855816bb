# Any sender could match `recipient abuse@*` (M3)

**How it showed.** `RCPT TO:<abuse@x<reader@relay.example>>` was delivered to the reader, as allowed mail.

**Cause.** Postfix shows a milter the address as the client wrote it, and that text went to the pattern.

**Fix.** The node is told of an envelope only if every address is plain: one `@`, and only the characters of an atom, without `%` and `!`, by which a server may route.
The recipe for Exim replaces control characters before they reach a header of its request.

**Rspamd.** Sending each address as written was not enough. Rspamd silently drops one that it cannot parse, such as `reader(x)@relay.example`, and Postfix delivers to it.
With `abuse@` beside that, the reader got allowed mail. Nothing tells a plugin that the envelope is short, so the recipe now sends no recipients.
It can instead score the header of a milter that runs ahead of it, which sees the whole envelope.

**Cost.** Behind Rspamd, `recipient` entries apply only in that arrangement, which needs Postfix. A `recipient` entry no longer matches an address that needs quotes, or has a literal for its domain.

**Tests.** `TestARecipientEntryAllowsOnlyMailToThatRecipient`, `TestRspamdScoresTheHeaderOfAMilterAheadOfIt` and `TestBehindRspamdAHiddenRecipientGetsNoAllowedMail` in `e2e/mail`;
`TestTheNodeIsToldOnlyOfAnEnvelopeOfPlainAddresses` in `internal/mail/scan`.

**Attacked.** The scan port read only the first of several `Recipients` headers, which hid the others. No shipped recipe sends several. Mended: `TestTheScanPortReadsEveryRecipientsHeader`.

**Found by** a review of `2365766`.
