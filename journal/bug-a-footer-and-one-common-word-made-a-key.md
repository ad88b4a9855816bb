# A footer and one common word made a key (M103, M104)

**Found by** a tester of the fixes for M84 and M86, with real Postfix.

**How it showed.** After 150 unrelated Vietnamese letters with one English footer of 23 words, Postfix rejected 13 of the next 100.

**Cause.** Two words of the sample were the footer's, and made it long enough. The third was a common one of the letter's, so the sample did not lie wholly at the ends. It was not widened.

**Fix.** It is widened too if a sample of the text between the ends has short words, or if its one word from there has under seven letters.

| of up to 400 letters, those with a key of an earlier one | before | after |
|---|--:|--:|
| Vietnamese, 150 words: with the footer; with a banner too | 157; 229 | 0; 0 |
| English, likewise | 11; 20 | 0; 2 |
| 70 words, with both: Vietnamese; English | 137; 30 | 4; 11 |

**Cost.** No recall to speak of, and a point and a half against words that are prepended.

**Tests.** `TestVietnameseLettersShareNoKey` and `TestAFooterAndOneShortWordJoinNoLetters` in `internal/mail/fingerprint`.

**Still open (M104).** `TestAFooterAndOneLongWordJoinNoLetters` is expected to fail. The letter's one member can still be a long word, or in key 3 a pair, that other letters repeat too.
To ask 20 letters of the inner words alone left 4 of those 11, and cost 1.5 points of recall on each corpus, and 11 against prepended words.
