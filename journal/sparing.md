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

## What it ended

`reason=new_sender` and the deferral of mail whose signature could not be checked each softened a mark on signed mail. There are no such marks now.
Signed spam scores 1 where it scored 3, and a hint does not keep its sender from being learnt.
