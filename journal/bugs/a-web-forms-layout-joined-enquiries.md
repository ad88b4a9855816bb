# The layout of a web form joined different people's enquiries (M96, M99, M114)

**Found by** a tester of the fix for M85, with real Postfix.

**How it showed.** After twelve different enquiries, Postfix rejected all of the next 20. They came as a contact form's table under a heading, or as a paragraph in Outlook's bookmark above a signature's table.

**Cause.** [That fix](a-signatures-layout-joined-letters.md) gives a layout key to any page whose words are all in tables, links or headings. It dropped M60's rule on labels, and took every `a` for a link.

**Fix.** A page with three cells of any kind that end in a colon is a form, and has no layout key. A link has an `href`.

**Cost.** Under 0.1 points of recall.

**Tests.** `TestTheLayoutOfAWebFormJoinsNoEnquiries` and `TestTheLayoutOfASignatureOrAThreadJoinsNoTypedLetters` in `internal/mail/fingerprint`.

**Labels with no colon (M99).** A page is a form too if three rows have one to three words before their second cell. That cost 0.1 points of recall on pot, and none on sa.
At first it also left pictures with a button beside each without any key (M114, found by a tester of this fix). Those keep their layout, with all their words: `TestPicturesBesideButtonsAreCounted`.

**Still open.** `TestATemplateThatHoldsAllTheWordsJoinsNoLetters` is expected to fail. Letters on stationery, or in a form with its labels above the fields, have the form of a spam whose words vary in one design, which is what the layout key is for.
Each wider rule that we tried lost recall:

| | keeps apart | recall: sa, pot |
|---|---|--:|
| before | | 18.2, 33.1 |
| no layout key where the words give keys | all | 18.6, 28.7 |
| one sampled word hashed into it | nearly all | 18.2, 31.1 |
| none without a picture, where the words give keys | forms with no logo | 18.4, 32.6 |
| none with under twelve pairs of elements, likewise | plain templates | 18.2, 32.4 |

To let that key only add to a score would leave the letters marked, and about as few spams refused as in the second row.

M99 was closed later, with [recipe 6](../one-key-that-marks.md).
