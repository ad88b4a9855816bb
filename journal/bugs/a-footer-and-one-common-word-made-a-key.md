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

**A short middle third (M104).** In a text of under 90 words a footer can reach into the middle third, and the words that it repeated won there too.
Between a banner of 12 words and a footer of 25, 36 of 100 English letters of 28 words were still joined, as 37 were before; of the made-up ones in `TestABannerAndAFooterJoinNoLettersThatAreHardlyLonger`, 175 of 200. For that middle third we tried:

| | of those 100 | recall: sa, pot |
|---|--:|--:|
| drawn like the other thirds | 36 | 18.2, 33.0 |
| pairs of any length | 0 | 18.0, 32.4 |
| no weight for repeats | 21 | 18.0, 32.5 |
| pairs, if both members occur in the last 30 words | 2 | 18.2, 32.3 |

We took pairs of any length, for a middle third of under 30 words, and that test passes. Under three other random orders it lost 0.25 to 0.6 points on pot, so the loss is no accident.
With the other rules of version 5, recall falls from 18.2 and 32.9 to 18.0 and 32.3, and 1.5 points fewer copies outlast having 5% of their words replaced.
Three of the five test vectors changed. Version 5 had not been released, so it keeps its number.

**Still open.** `TestALongBannerAndAShortFooterJoinNoLettersThatAreHardlyLonger` is expected to fail: 56 of its 200 letters are joined, where 196 were.
Both pairs of the middle third can still be drawn from a banner or a footer that reaches into it. We put 100 English letters in each of 48 forms, with banners of 0 to 27 words and footers of 0 to 23:

| words in a letter | 20 | 25 | 30 | 35 | 40 | 50 |
|---|--:|--:|--:|--:|--:|--:|
| joined, of 4,800: before; after | 795; 302 | 406; 206 | 218; 81 | 151; 45 | 41; 31 | 12; 8 |
| in the worst form, of 100 | 95; 55 | 88; 44 | 82; 29 | 67; 18 | 14; 12 | 4; 4 |

Which forms suffer is the luck of the order, and some got worse: made-up letters of 20 words, between a banner of 27 and a footer of 25, went from 1 join in 200 to 53.
To draw more pairs from that third has not been tried.

M104 was closed later, with [recipe 6](../one-key-that-marks.md).
