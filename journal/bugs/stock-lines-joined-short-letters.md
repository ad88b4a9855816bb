# Polite phrases, or one line of footer, joined short letters (M86, M87)

**Found by** a tester, with real Postfix.

**How it showed.** After a hundred unrelated letters of two sentences, Postfix rejected 12 to 29 of the next hundred if they had two polite phrases, and over half if they were in Korean or Hindi above one English line.

**Cause.** A key was three members, in an order that is the same for all mail. A stock line with three early members made a key of every short letter that had it.

**Fix.** If a sample lies in the text's first and last 30 words, two members of each third of the text are added. Key 2 is widened if two members lie there, since its third may be a pair as common as "going to".
In the scripts without spaces three characters count as one of those words. With one, a Japanese banner still gave 160 of 1,000 letters a key that four had, and the usual formulas 80; now none, and 26, which is M87.

| of 1,000 letters of two sentences, those with a key that four have | before | after |
|---|--:|--:|
| between two polite phrases | 311 | 0 |
| above one line of footer: English, Korean, Hindi | 123, 580, 614 | 0, 0, 0 |
| below a gateway's banner of 26 words | 656 | 0 |

**What failed.** One member of each third left 17 under the banner; three of the middle third, 159; ends of 20 words, 73.

**Cost.** A text of up to 60 words is all ends, so its keys have six members or more, and fewer edits change them. Recall falls by about three points on each corpus: see [the scores](edited-spam-escapes-more-often.md).

**Test.** `TestStockLinesAtItsEndsJoinNoLetters` in `internal/mail/fingerprint`. `TestAKeyOutlastsWordsPutInFront` now pads a longer text.

**Still open (M87).** `TestALongDisclaimerInTheSameTextJoinsNoLetters` is expected to fail. A disclaimer of over 30 words, or stock lines that are longer than the letter, can still hold a whole sample.
No recipe can both end that and count near copies. Two letters of 20 words above one disclaimer of 200 are, word for word, two copies of a spam with 20 words of padding, and a key depends on one message alone.
A relay could learn which lines most of its own mail has, but that covers only its own gateway's banner, and a large campaign looks the same.

M87 was closed later, with [recipe 6](../one-key-that-marks.md).
