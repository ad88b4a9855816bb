# Edited spam escapes more often than our targets allow (M88)

**Open.** `TestEditedCopiesMeetTheTargets`, in `internal/mail/fingerprint`, is expected to fail.

**Found by** `make score`, after the fixes for letters that were joined.

**Cause.** A spam with words added has the form of a letter with a signature or a banner. Each rule that keeps such letters apart keeps such copies apart, and we hold a false mark to be worse than missed spam.
Version 5 of the recipe has those rules, so every key changed. Each row adds to the one above; [the documents](../../docs/keys.md#how-well-it-does) define the figures.

| | recall: sa, pot | one word | 5% replaced | 100 words appended, prepended | prose appended, prepended |
|---|--:|--:|--:|--:|--:|
| our target | 22, 36 | 98 | 90 | 80, 80 | 80, 80 |
| version 4 | 23.1, 37.7 | 98.6 | 89.2 | 89.2, 82.5 | 79.2, 64.6 |
| [M82](a-banner-made-all-of-a-letters-keys.md), and [M83](a-banner-as-the-html-alternative-joins-letters.md) for short pages without a picture | 21.9, 37.4 | 95.6 | 85.8 | 87.2, 80.5 | 77.1, 63.8 |
| [M85](a-signatures-layout-joined-letters.md), layouts | 22.1, 36.9 | 95.5 | 84.6 | 81.0, 65.8 | 65.8, 33.6 |
| [M84](vietnamese-letters-shared-a-key.md) and [M86](stock-lines-joined-short-letters.md), wider samples | 19.4, 34.1 | 94.1 | 82.3 | 69.1, 50.6 | 62.1, 27.4 |
| M83 for all pages | 19.1, 33.4 | 90.3 | 76.5 | 58.6, 43.8 | 55.6, 23.5 |
| [M95](a-note-was-keyed-by-what-followed-a-rule.md), notes above a rule | 19.0, 33.2 | 90.0 | 74.9 | 56.5, 40.2 | 53.7, 22.2 |
| [M96](a-web-forms-layout-joined-enquiries.md), [M100](pictures-with-a-few-words-had-no-key.md), [M102](only-the-first-rule-kept-letters-apart.md) and [M103](a-footer-and-one-common-word-made-a-key.md) | 18.2, 33.1 | 88.4 | 73.7 | 54.5, 37.5 | 50.1, 20.3 |
| parts of [M99](a-web-forms-layout-joined-enquiries.md) and [M104](a-footer-and-one-common-word-made-a-key.md), and [M111](a-letter-between-two-rules-was-keyed-by-its-ends.md) | 18.2, 32.9 | 87.9 | 72.3 | 52.2, 34.9 | 50.1, 18.7 |
| more of M104, pairs from a short middle third: version 5 | 18.0, 32.3 | 87.5 | 70.8 | 52.9, 35.1 | 50.7, 18.6 |

The scorer edits a plain alternative apart from its page, which is why M83 costs it so much.

**What failed.**

- Version 4's two near misses, 79.2 for appended prose and 89.9 for random letters, were no defect. Undoing M81 gave 80.9 for the first; undoing M80 gave 81.1 and 90.4. Either joins letters again.
- To hash a sample of each other text into the keys, and not all of it, gained 0.2 points at most, and a sample can fall in a signature.
- To widen a long text's sample from its middle, and not by thirds, gained 0.3 points of recall and 6 against padding, but joined letters under a banner again (2 of 803).
- To count a member as the letter's own if it also occurs in the middle gained as much, and tripled the joins among Hindi letters with a footer.

**Looking up more, under version 6.** Its hints are the looser kind of key that was left to try. We also had a relay look up the passage of every beginning and every ending of a text, from 24 triples on. That changes no reported key. On sa, in percent:

| | recall in a week | prose prepended | prose appended | 5% replaced | wanted mail that shares a key |
|---|--:|--:|--:|--:|--:|
| as it is | 8.9 | 73 | 73 | 75 | 0.05 |
| with beginnings and endings | 9.2 | 94 | 80 | 70 | 0.10 |

N69's test passed, and so did this one's two cases of padding. The third still failed.
We left it out. The last column is only one message against two, but the rule gives a hint to any letter that ends in a listed text, such as a disclaimer, and this corpus has few of those. Padding at both ends should also defeat it.
