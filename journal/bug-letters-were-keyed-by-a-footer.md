# Letters were keyed by their footer alone (M66)

**Found by** a tester, with real Postfix.

**How it showed.** Five unrelated letters with one short footer each went to one gateway, and the fifth was rejected. The letters were plain text above a footer in HTML; or in Khmer; or in Russian with no character set named.

**Cause.** Each time the letter gave no words. Any HTML was preferred to plain text, even if it was no alternative to that. A Khmer clause was one word, too long to keep. And bytes that are no characters were dropped.

**Fix.** HTML that only follows a plain letter of ten words is not read. Khmer, Lao, Burmese and Tibetan are split as Thai is. A text with over one such byte for every two letters has no keys of words.
To make words of those bytes could put a code in wide digits into a key.

**Cost.** Of the SpamAssassin corpus, 12 spams have other keys and 7 lose theirs; its recall falls from 25.0% to 24.7%. No score on the phishing corpus changes, nor any test vector.
A spammer can put a plain part of his own above his HTML, which the reader then sees first. A letter of under ten words can still have its footer's keys.

**Test.** `TestALetterIsNotKeyedByItsFooterAlone` in `internal/mail/fingerprint`. The decoy of `TestTheTextIsFound`, and the scorer's edited copies, had plain text and HTML as `multipart/mixed`, which is just the form of a letter and its footer. They are now alternatives.
