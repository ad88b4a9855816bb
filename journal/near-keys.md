# Keys for near copies

[The first fingerprint](fingerprints.md) was an exact hash, tried on mail that we wrote. On real mail its recall was 1.4% and 5.5%, where Pyzor's
is 8% and 20%, and one random word defeated it. Rspamd does better with 32 shingles, but each of ours is an item to be counted, so we allowed three.
This is how we reached version 2 of the recipe; [version 3](repeated-words.md) draws its words another way. [docs/keys.md](../docs/keys.md) has the terms.

We began with a prototype: two keys of four MinHashes of word pairs, and the list of HTML tags. All figures below are measured on the
**earlier** half of each corpus, where recall is lower for sa. They come from a scratch program that averaged several random orders, or from `tallylab score --tuning`.

## Keys of words

*Chance* is how often one key of a ham equals that of an unrelated spam. It is computed from the overlap of 8 million pairs of messages.

| MinHashes in a key | recall: sa, pot | unrelated ham, of 2,075 | chance |
|---|--:|--:|--:|
| 4 of pairs | 9.4%, 39.9% | 13 | 3e-9 |
| 3 of pairs | 10.3%, 41.4% | 17 | 2e-7 |
| 3 of pairs of seven letters or more | 10.2%, 41.2% | 17 | 6e-8 |
| 2 of those, 2 of long words | 9.7%, 40.5% | 14 | 6e-9 |
| **1 of those, 3 of long words** | 9.7%, 40.8% | 15 | 1.6e-8 |

We had settled on three of pairs, until we read the three hams that matched spam: they were unrelated texts, which can only have shared a few everyday pairs of words.
That is three hams against a few thousand spams, and it grows with the list, so a corpus understates it. We gave up some recall, and the target for 5% of words, for a tenth of the chance.
Nine of the unrelated hams are one daily comic, whose issues differ only in digits.

Cutting plain text at a ruled line halved the unrelated hams, from 38 to 19: they had shared a mailing list's footer.
Words 100 to 200 as the second key's text did no better than the first 200, and would make a company's disclaimer a key.

## The third key

| | recall: pot | unrelated ham |
|---|--:|--:|
| none | 32.2% | 16 |
| all tags, in order | 39.2% | 29 |
| elements and the names of their styles, without line breaks, repeats merged | 42.4% | 29 |
| a MinHash of such elements, alone | 37.0% | 62 |
| elements if the text is short, and else punctuation | 42.3% | 17 to 20 |

The layout is what catches modern phishing, whose words change. But a long newsletter keeps its layout from issue to issue, so there we use punctuation, which plain text has too.
We then gave back about two points, by keeping repeats and asking for six pairs of elements and a table or picture. That is a guess: mail typed in Outlook or Gmail
must look much alike, and the ham of 2002 has almost no such HTML. We looked for modern ham, and found only 108 newsletters from one agency, many of them variants of each other.

## Filler

With 100 words put before it, half of sa's listed spam was lost. Dropping runs of 50 words that have no punctuation took that from 50% to 92%, and pot's from 85% to 98%, at no cost in
recall. It defeats word lists and nothing else, so we added a row with punctuation to the scorer, where it does not help. Dropping words with four consonants in a row likewise
helps against random letters only, and the scorer has a row for each kind. It added 0.2 points of real recall on pot.

## What went wrong

- **We scored the later half three times, not once.** First it gave 21.2% and 36.8% (with no spam signed), and 66% after 100 words prepended. Then we added the rules on filler: 21.4% and 36.8%.
  Then we went from two pairs to one: 22.5% and 37.4%. Each change was chosen on the earlier half, but we went on because we had seen a miss, so the last figures flatter us.
  On a third corpus, `cw-l/email-corpus`, which shaped no rule, recall on the later 503 spams was 42%, and two of its six twins shared a key.
- Skipping an attachment was charged to the budget for headers, so text after a large picture was lost. A hostile shape that ran too *fast* showed it.
- Folding one Arabic ligature gives four words. A message of them took 244 ms, and 18 ms once long foldings were left alone.
- The HTML tokenizer takes what is in `<noscript>` as text, so markup passed for words.
- Treating `font-size: 0` as hidden looked like a gain on the newsletters, but templates set it on cells whose text is visible. We left it out.
