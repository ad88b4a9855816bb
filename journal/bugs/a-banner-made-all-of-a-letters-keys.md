# A gateway's banner made all of a letter's keys (M80, M81, M82)

**Found by** a tester, on real processes (M80), and a review of its fix (M81, M82).

**How it showed.** Five unrelated letters with one banner each went to one gateway, and Postfix rejected the fifth. The banner was a part of its own, in either form, or stood above a ruled line (M80).
A banner in a table gave all typed letters below it one layout key (M81).

**Cause.** The recipe chose one piece of a message as its text, and ignored the rest. Each [earlier fix](letters-were-keyed-by-a-footer.md) changed the choice, and every choice is wrong for some mail: a banner and a letter have the same form as a letter and a footer.

**Fix.** The longest text is sampled, and all other parts, quotations, signatures and what follows a rule are hashed whole into every key. A wrong choice now only keeps near copies apart.
The one exception is such an aside to a text of 100 words that is no shorter, so that a long spam keeps its keys through mailing lists. The rules that ended the reading after HTML or a forward are gone.
A page without a picture has a layout key only if its tables hold half of its words.

**What failed.** To end at a rule only if less follows would leave every letter that is shorter than its banner. To ask the same half of pages with pictures cut the phishing that is still listed after 100 words of prose are prepended from 73% to 47%, on half of that corpus.

**Cost.** One fresh word in a part of its own, or below a short plain text, gives a copy keys of its own. Parts after the HTML are now read, which takes about 8% more time.

| | before | after |
|---|--:|--:|
| recall: SpamAssassin's corpus, the phishing corpus | 24.7%, 37.7% | 23.1%, 37.7% |
| twins that share a key | 93.8% | 91.7% |
| still listed after 100 words of prose are appended | 82.7% | 79.2% |
| ham that shares a key with spam, with unrelated ham | 0.05%, 0.34% | 0, 0.05% |

The test vectors are unchanged, and so is the recipe's version. Until all relays have upgraded, copies of a message with several texts are counted under two sets of keys.

**Tests.** `TestABannerJoinsNoLettersWhereverItStands` and `TestABannersTableIsNotTheLayoutOfATypedLetter` in `internal/mail/fingerprint`.
`TestTheTextIsFound` asked that 19 words below a rule change no key of 20 above it, which is this bug. That case is now `TestAListsFooterChangesNoKeyOfALongLetter`.

**In the letter's own part (M82),** a banner still made a key in three ways, which version 5 of the recipe ends. `TestNoBannerInTheLettersOwnPartJoinsLetters` has them.

- It had a picture and a layout. That is [M85](a-signatures-layout-joined-letters.md), whose rule replaces the one above on half of the words.
- It had 100 words, above a rule and a shorter letter. What follows a rule is now always hashed into the keys. A long spam that comes through two mailing lists has two sets of keys, so recall on SpamAssassin's corpus falls by 1.2 points.
  A limit of 200 words cost as much. Only a signature or a quotation is still left out: `TestASignatureOrAQuotationChangesNoKeyOfALongLetter`.
- A forward with a MIME field followed, where the reading ended. What follows that is hashed in too, and no score changed. `TestALetterAboveAForwardedMessageKeepsItsOwnKeys` asked that it change no key;
  it now asks that the letter have three keys, none of them the forwarded text's or another letter's.

With no rule between them, a long banner [can still make a key](stock-lines-joined-short-letters.md) (M87).
