# Mail that no count may mark

## The problem

Seven relays with default settings marked Postfix's own bounces, and a bank's signed login codes. With `--action reject` they refused them.
Those words are a program's, and what differs is a number, a link or a file, on which no key may depend. Bare links and photos above one footer are the same fault.

## Options

| | verdict |
|---|---|
| Hash numbers and links into the copy key | Exact, and needs no rule. But whoever knows a bank's wording could try a million codes against a reported key. Not built |
| Spare bounces and signed mail only | Leaves unsigned codes and receipts, and those whose signature a forwarder breaks |
| Give such mail no keys | Spam would dress as a bounce, and vanish |
| **Look its copy key up as a hint, do not report it, and treat its traits as ever** | Chosen |

A spared message does not report its copy key, or bounces that say what they are would list it for those that do not.
Signed mail does report it, since its scopes hold nothing that can be marked. Automatic mail is never a reply, though bounces have `In-Reply-To`.

## What each rule costs

These are the earlier halves' spam, sa and modern, in percent. Each message counts in the first row that it fits. Marks are counted for ever. Hints lose nothing.

| rule | spam that it spares | recall of marks lost |
|---|--:|--:|
| not read whole | 11.0, 3.8 | not measured: it has no key |
| automatic | 0.3, 1.0 | 0.0, 0.1 |
| a link, a picture or a file with a footer | 25.5, 13.8 | 0.3, 1.1 |
| a code or a receipt | 22.3, 24.6 | 1.4, 5.1 |
| left to be marked | 40.9, 56.8 | 2.7, 10.2 remain |

## Wrong guesses

- The first rules for codes wanted a cue that began a word, near a number of four digits. They cost 0.3 and 3.1 points, and passed the tests written with them.
  Of 23 further messages of all these kinds, written to differ, they left 20 markable. The present rules leave one (M120), but were fitted to those. All of them are model-written:
  **there was no corpus of real codes and receipts,** and some will be missed.
- Noise first counted punctuation, so forms with rows of underscores were "unreadable": 14.8% and 6.6% of spam.
- Sparing all mail with any attachment would be simpler. A letter's key has never depended on its PDF, though, so a document spares it only with a cue or a bare opening.

## New mail through Postfix (M130)

Of 61 further kinds of one person's unsigned mail, all model-written, 32 were marked. Most had no cue, and differed only by a sum, a reference or a link.
So the rule now asks less of words: any early number that is not round or advertised, and any link with a secret, makes mail one person's. So does being a reply, or opening as a footer.

| later halves, sa and modern | marks in ten minutes | in a day | for ever | marks and hints, for ever |
|---|--:|--:|--:|--:|
| before | 0.0, 0.74 | 0.11, 3.75 | 2.11, 8.30 | 24.5, 23.4 |
| after | 0.0, 0.66 | 0.11, 3.23 | 1.58, 7.12 | 24.5, 23.4 |

`TestNoWantedMailIsMarkedThroughPostfix` then sent 173 kinds, signed and not. None was marked, and 101 got a hint. But the rules were fitted to those.
**Of 20 kinds that were written afterwards, 7 were marked when unsigned,** and none when signed (M160). Three differ only by a name, as a mail merge does; two by a short number; two by a short link.

| spare all mail with | of those 7 it should spare | marks on the earlier halves, for ever |
|---|--:|--:|
| today's signs | 0 | 1.58, 8.33 |
| any digit in its first 60 words | up to 4 | 0.63, 3.86 |
| any digit or link | 4 | 0.00, 2.16 |

Neither was taken: each ends most marks, and leaves the fault. Instead a mark by sightings [no longer refuses mail](spam-reports.md), and only adds 3 to a score.

## A newcomer's mail

A model that had read the manual and none of these rules wrote 124 kinds of wanted mail, some aimed at the limits that the manual admits. Seven copies of each, 868 in all, went through seven Postfixes of one network of claims.

| | kinds | marked | after mending |
|---|--:|--:|--:|
| different sentences in shared wrappings: ten languages, eleven character sets; lists of six names | 49 | 0 | 0 |
| letters of six figures or codes | 4 | 4 | 0 |
| a letter that only Outlook shows | 1 | 1 | 0 |
| a letter in an attached file (M120) | 1 | 1 | 1 |
| one sentence, with other names in each copy (M160) | 4 | 4 | 4 |
| bounces and automatic replies | 19 | 1 | 0 |
| unsigned codes, links, receipts and notices (M160) | 39 | 7 | 7 |
| signed newsletters and notices | 7 | 0 | 0 |
| **all wanted mail** | **124** | **18** | **12** |
| spam, as a control | 10 | 10 | 10 |

At first 47 of the 868 were marked, and 378 got a hint, which scores 1. The second run had the same messages, so the mended rows are fitted. Six of Postfix's own bounces got hints. Two more notices could be marked, but escaped since their copies' keys differed.

The new rule spares mail with six early tokens in a row of which none reaches the key. Each row below the third adds one more rule to it. The figures are for all 1,896 spams of sa, counted for ever; the modern corpus was not at hand, so its published marks may now be a little high.

| spare | can be marked | marked | of the 12 kinds, spares |
|---|--:|--:|--:|
| as before | 601 | 30 | |
| six such tokens anywhere, which is most often an address | 534 | 24 | |
| **within the first 60 words** | **577** | **30** | |
| and mail with any file | 577 | 30 | 1 |
| or whose subject begins with "Your" | 567 | 30 | 2 |
| or of under 60 words, with a lone word in capitals | 571 | 30 | 1 |
| or of under 60 words, with a digit | 521 | 25 | 3 |
| or all of under 60 words, the whole control among them | 495 | 25 | 10 |

From two copies in a week, `replay` now marks 35 of sa, where [an earlier run](counting-window.md) had 37.
None of the last five was taken. They are safe for wanted mail, but each gives up a common form of today's spam, which a corpus of 2002 cannot price.

M120 and M160 cannot be closed while a count of words marks anything: "Dear Ada, we have your application" and a mail merge differ only in meaning. A key of all that differs would part the codes and sums, but would give them away to whoever guesses.

## What it ended

`reason=new_sender` and the deferral of mail whose signature could not be checked each softened a mark on signed mail. There are no such marks now.
Signed spam scores 1 where it scored 3, and a hint does not keep its sender from being learnt.
