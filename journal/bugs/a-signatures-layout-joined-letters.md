# The layout of a signature or a thread joined typed letters (M85)

**Found by** a tester, with real Postfix.

**How it showed.** Five different letters each went to one gateway, and the fifth was rejected. They were one person's, above a signature with a logo; or five people's, in Outlook's form of a thread, with a pasted picture.

**Cause.** Any page with a picture had a layout key, which has nothing of the words. A typed letter adds no elements of its own.

**Fix.** A page has a layout key only if every word is in a table, a link, a heading or a `center`. Any other gets the third key of its words.
This replaces the rules for [a forward's table](a-mail-programs-words-joined-letters.md) and for [a banner's](a-banner-made-all-of-a-letters-keys.md), whose tests still pass.

**What failed.** To keep the key for richer layouts, of 16, 24 or 40 different pairs of elements, saved up to 19 points against padding, but a signature can be as rich. To count links and headings as typed cost another point of recall.

**Cost.** Recall on the phishing corpus falls by half a point. A page with a paragraph put above or below it no longer keeps its layout key, since that is a letter with a signature or a banner:
see [the scores](edited-spam-escapes-more-often.md). Letters that are typed inside one table, as on stationery, still share a layout.

**Test.** `TestTheLayoutOfASignatureOrAThreadJoinsNoTypedLetters` in `internal/mail/fingerprint`. `TestAKeyOutlastsWordsPutInFront` now puts its words inside the table.
