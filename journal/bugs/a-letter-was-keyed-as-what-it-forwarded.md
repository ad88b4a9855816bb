# A letter was keyed as the message that it forwarded, and an unseen field hid spam (M50, M52, M58)

**Found by** a tester who attacked the fix for M23, on real processes.

**How it showed.** A note above an inline forward of listed spam was rejected, as was the fifth of five different notes above one harmless message (M50). Listed HTML spam had no keys if it began with a `Content-Type` line inside `<?x ... ?>` (M52).

**Cause.** `-------- Forwarded Message --------` was taken for a boundary when a MIME field followed, and the note for a preamble. And markup was known only by `<!` and by names of letters and digits.

**Fix.** A ruled line is no boundary, and begins a paragraph, so the note is the text. A first paragraph is the rest of a cut header only if it begins with a field. Markup is whatever a browser takes for it, but for an address or a link in angle brackets.

**Cost.** A boundary that looks like a ruled line is found only if the header names it. Of the SpamAssassin corpus, one ham has its keys back, and one ham and two spams, whose first paragraphs have a MIME field, lose theirs. No score changes.

**Test.** `TestALetterAboveAForwardedMessageKeepsItsOwnKeys`, `TestALetterThatRunsIntoAQuotedHeaderIsNotKeyedAsWhatFollows` and `TestAFieldThatABrowserHidesDoesNotEndTheText` in `internal/mail/fingerprint`.

**That fix left two forms (M58).** A note of under 512 bytes above pasted source that begins at a true delimiter was taken for a preamble. And a note that begins like a field, as with `FYI:`, and runs into a quoted header was taken for the rest of a cut header. Postfix rejected both.
Now a message that calls itself text is read as parts only if nothing precedes them but one of the stock notices, whole, and a cut header must go on with a MIME field. Anything else has no keys: its own could be those of a preamble that we do not know, which would join unrelated letters.
To allow only an empty preamble would lose the keys of malformed mail that we can read, and to ask that every line be a field lets a note of one line through.
No key changes in the corpus's 6,046 messages. Malformed spam with a preamble of its own escapes, as it could before with a longer one.
The tests are `TestALetterAbovePastedPartsIsNotKeyedAsThem`, `TestANoteThatBeginsLikeAFieldIsNotKeyedAsWhatItQuotes` and `TestAnUnknownPreambleJoinsNoLetters`.

**Attacked.** A tester found the second of those, and that a boundary which ends in dashes had become a ruled line, so that its preamble made the keys. That is mended: `TestABoundaryThatEndsInDashesIsNoRuledLine`.
