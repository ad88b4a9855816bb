# The layout of a web form joined different people's enquiries (M96, M99)

**Found by** a tester of the fix for M85, with real Postfix.

**How it showed.** After twelve different enquiries, Postfix rejected all of the next 20. They came as a contact form's table under a heading, or as a paragraph in Outlook's bookmark above a signature's table.

**Cause.** [That fix](bug-a-signatures-layout-joined-letters.md) gives a layout key to any page whose words are all in tables, links or headings. It dropped M60's rule on labels, and took every `a` for a link.

**Fix.** A page with three cells of any kind that end in a colon is a form, and has no layout key. A link has an `href`.

**Cost.** Under 0.1 points of recall.

**Tests.** `TestTheLayoutOfAWebFormJoinsNoEnquiries` and `TestTheLayoutOfASignatureOrAThreadJoinsNoTypedLetters` in `internal/mail/fingerprint`.

**Still open (M99).** `TestATemplateThatHoldsAllTheWordsJoinsNoLetters` is expected to fail. Letters on stationery, or in a form with other labels, have the form of a spam whose words vary in one design, which is what the layout key is for.
What is left to try is to let that key add to a score, and never refuse mail.
