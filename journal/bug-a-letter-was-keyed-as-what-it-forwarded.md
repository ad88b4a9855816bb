# A letter was keyed as the message that it forwarded, and an unseen field hid spam (M50, M52, M58)

**Found by** a tester who attacked the fix for M23, on real processes.

**How it showed.** A note above an inline forward of listed spam was rejected, as was the fifth of five different notes above one harmless message (M50). Listed HTML spam had no keys if it began with a `Content-Type` line inside `<?x ... ?>` (M52).

**Cause.** `-------- Forwarded Message --------` was taken for a boundary when a MIME field followed, and the note for a preamble. And markup was known only by `<!` and by names of letters and digits.

**Fix.** A ruled line is no boundary, and begins a paragraph, so the note is the text. A first paragraph is the rest of a cut header only if it begins with a field. Markup is whatever a browser takes for it, but for an address or a link in angle brackets.

**Cost.** A boundary that looks like a ruled line is found only if the header names it. Of the SpamAssassin corpus, one ham has its keys back, and one ham and two spams, whose first paragraphs have a MIME field, lose theirs. No score changes.

**Test.** `TestALetterAboveAForwardedMessageKeepsItsOwnKeys`, `TestALetterThatRunsIntoAQuotedHeaderIsNotKeyedAsWhatFollows` and `TestAFieldThatABrowserHidesDoesNotEndTheText` in `internal/mail/fingerprint`.

**Still open (M58).** A note of under 512 bytes above pasted source that begins at a true delimiter is taken for a preamble: `TestALetterAbovePastedPartsIsNotKeyedAsThem` is expected to fail. A message of several parts that calls itself plain text has just that form. What is left to try is to give both no keys, unless the preamble is empty.
So is a note that begins like a field, and runs into a quoted header: `TestANoteThatBeginsLikeAFieldIsNotKeyedAsWhatItQuotes`.

**Attacked.** A tester found that, and that a boundary which ends in dashes had become a ruled line, so that its preamble made the keys. That is mended: `TestABoundaryThatEndsInDashesIsNoRuledLine`.
