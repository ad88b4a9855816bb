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

**One long word (M104).** The letter's one member could still be a long word, or in key 3 a pair, that other letters repeat too.
A sample is now also widened if two members each occur at one end and nowhere else, and a third whose own words are short gives pairs.
Among letters of 40 to 300 words in four languages, above a footer with or without a banner, joins fell from 69 to 13.
That cost 0.15 points of recall on pot, none on sa, and up to 3 against padding. Tests: `TestAFooterAndOneLongWordJoinNoLetters` and `TestShortVietnameseLettersAboveAFooterShareNoKey`.
To ask 20 letters of the inner words alone had cost 1.5 points of recall on each corpus.

**Still open.** `TestABannerAndAFooterJoinNoLettersThatAreHardlyLonger` is expected to fail. In a text of under 90 words a footer can reach into the middle third, and the words that it repeats win there too.
Between a banner of 12 words and a footer of 25, 36 of 100 English letters of 28 words are joined, as 37 were before; of the test's made-up ones, 175 of 200. For that middle third we tried:

| | of those 100 | recall: sa, pot |
|---|--:|--:|
| as it is | 36 | 18.2, 33.0 |
| pairs of any length | 0 | 18.0, 32.4 |
| no weight for repeats | 21 | 18.0, 32.5 |
| pairs, if both members occur in the last 30 words | 2 | 18.2, 32.3 |

Under three other random orders the first of those lost 0.25 to 0.6 points on pot, so the loss is no accident. It is the fix to take if that price is thought fair.
