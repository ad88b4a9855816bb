# Letters were keyed by their footer alone (M66)

**Found by** a tester, with real Postfix.

**How it showed.** Five unrelated letters with one short footer each went to one gateway, and the fifth was rejected. The letters were plain text above a footer in HTML; or in Khmer; or in Russian with no character set named.

**Cause.** Each time the letter gave no words. Any HTML was preferred to plain text, even if it was no alternative to that. A Khmer clause was one word, too long to keep. And bytes that are no characters were dropped.

**Fix.** Where HTML follows a plain text of ten words, and is no alternative to it, the words of that text are hashed into every key, so that copies must agree in both. Khmer, Lao, Burmese and Tibetan are split as Thai is. A text with over one such byte for every two letters has no keys of words.
To make words of those bytes could put a code in wide digits into a key.

**Cost.** Of the SpamAssassin corpus, 12 spams have other keys and 7 lose theirs; its recall falls from 25.0% to 24.7%. No score on the phishing corpus changes, nor any test vector.
A spammer can put a fresh plain part above his HTML, which the reader then sees first. A plain letter above HTML of only a few words has no keys. A letter of under ten words can still have its footer's keys.

**Attacked (M79).** The first fix took such HTML for a footer, and did not read it. A tester showed that a gateway's plain banner above an HTML letter then made all the keys. Either part can be the letter, so now both count.
The fix for [M64](ruled-lines-were-misread.md) had a like fault: it cut a note to a word or two, and a footer in the next part made the keys. After a forward no later part is now read. The test is `TestAPartThatAGatewayAddsJoinsNoLetters`.
[One rule](a-banner-made-all-of-a-letters-keys.md) has since replaced both.

**Test.** `TestALetterIsNotKeyedByItsFooterAlone` in `internal/mail/fingerprint`. The decoy of `TestTheTextIsFound`, and the scorer's edited copies, had plain text and HTML as `multipart/mixed`, which is just the form of a letter and its footer. They are now alternatives.
