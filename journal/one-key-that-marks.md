# One key that marks, and traits that hint

## The problem

Recipe 5 marked a message if any of three sampled keys was listed. A short letter under a long disclaimer has the form of a spam with padding,
so each sample could rest on the wrapping alone. Rules about layout mended one arrangement at a time, and M87, M99, M101, M104 and M116 stayed open.
In a trial, 42% of twelve-word letters in banners were marked, and 96% in public templates.

No rule about the body can part the letters and join the spam. So recipe 6 gives two answers: a mark if all the words are listed, and a hint if a part is.
[docs/keys.md](../docs/keys.md) has the rules and today's figures.

## What else was tried

A prototype tried these on the earlier halves, where recipe 5 recalls 7.7% and 25.7%, counting for ever. Pairs are sa, modern.

| idea | recall, % | twelve-word letters marked for their wrapping |
|---|--:|---|
| two of recipe 5's keys agree | 6.9, 22.6 | 49%: they agree on the boilerplate |
| six bands of 16 rows | 6.9, 22.3 | 57% |
| chunks that cover the text | 1.7, 11.6 | 14% |
| a word from every twelve | 6.5, 21.8 | 2%, but 52% at six words |
| a sketch with the listing | 7.2, 22.0 | 0.1%, but a liar could supply it |
| learning boilerplate, and nothing else | 9.9, 25.1 | 11% at 8 relays, 60% at 64 |

## What each part gains

These are the prototype's too, on the later halves, before any mail was [spared](sparing.md).

| | recall, % | hams joined |
|---|--:|--:|
| recipe 5 | 18.0, 20.6 | 1, 8 |
| the copy key alone | 6.5, 13.3 | 1, 0 |
| with the subject | 9.7, 21.7 | 2, 3 |
| with the reply address | 8.1, 18.4 | 5, 0 |
| with one passage; with three | 15.7, 20.1; 24.2, 22.3 | 1, 2; 2, 4 |
| with the layout | 11.9, 13.3 | 1, 0 |
| with links, if one could score alone | 32.9, 23.0 | 240, 6 |
| all | 25.1, 30.5 | 7, 7 |
| without stock | 25.7, 31.2 | 9, 43 |
| and with traits for replies | 25.8, 31.2 | 37, 371 |

As built, `tallylab score` gives 26.3% and 31.3% with 1 and 3 hams joined, against Rspamd's 22.1% and 23.2% with 20 and 44.
It takes no sender as familiar, which the prototype did, and lets only spam report its subject, reply address and link.
**No relay reports those three today, and without them recall is 24.5% and 23.4%:** level with Rspamd on modern, and behind it within ten minutes.
On sa's earlier half the joins are no fewer than Rspamd's, at 32 against 33.

The later halves were scored twice. Between the two, only the rules for sparing changed, and only the marks moved.

## Where it departs from the prototype

- **A trait is reported under one fixed key, or not at all.** The prototype reported the least four members that were not stock. Only the node has the stock,
  so a gateway would have asked, stamped and asked again, also for mail that waits out a pause. Now it stamps first, as before. Stock in this form costs 0.9 points on sa.
- **There is no budget of reports,** since three passages and a layout are all that is left.
- **Stock is two generations,** not a date for each member. That bounds its size and its age by one rule.
- **A key ends in two bytes of the recipe's name.** Otherwise nothing tells an allow entry of recipe 5 from a new one. One old entry in 65,536 goes unnamed. A longer key would have cost a byte in every report.
- **M41 and M57 are closed.** All that touches a link in a script without spaces is now dropped, however long. That was refused before because a letter
  could then be keyed by its footer; such a message is now spared.

## What it costs

- Marks find far less: 2.1% and 8.3% where recipe 5 had 18.0% and 20.6%, counting for ever. One fresh word escapes a mark.
- A stranger's message makes up to five reports, not three. The mean over the corpora fell from 2.8 to about 2, since a reply makes one.
- A node's answer takes 1.5 ms, where one key takes 0.03 ms. Half of that is searching past listings on disk, 107 times for each scheme. A filter in memory would end it.

## The corpora

Modern is the public-inbox archives of linux-nvdimm, driverdev-devel, linux-erofs, jailhouse-dev, kasan-dev, linux-f2fs-devel, nouveau, open-iscsi and linux-ntb,
with up to 300 hams of each, and 5,056 hams of usrp-users. It is model-labelled, by rule: ham is a patch, or is in a thread with two authors. Spam is in no thread, has none
of the list's jargon in its subject, and has an author who never wrote ham. The lists' footers were taken off the spam. So no spam is a reply, which flatters the rule for replies.

The templates are those of `mailchimp/email-blueprints` and `ActiveCampaign/postmark-templates`.

## Reading and judging a message, timed

| cost, on a busy AMD EPYC | | command |
|---|--:|---|
| reading a message of sa (below), mean | 0.3 ms | `make score` |
| the worst of 32 hostile shapes | 55 ms, 4 MB | `go test -bench Hostile ./internal/mail/fingerprint` |
| a node's answer for a stranger's letter, with 100,000 past listings | 3.8 ms | `go test -run - -bench Judge ./internal/node/api` |

## Wrappings, and a run through Postfix while a third lie

Real letters were also put in 48 arrangements of banner and footer, and in 73 public HTML templates. Of 14,520 letters of 6 to 50 words, none had the
marking key of its wrapping or of another letter. Of 3,630 of three words, 37 had.

`make test-mail` delivers all of sa to six Postfix relays in 90 seconds, one message to one relay, in a network of 12. Four nodes bury all spam, and **frame** some wanted mail: they claim its keys.
Sa has no signatures, so the test adds signed senders of its own, with 25 messages of each kind. One run:

| mail | marked | hinted |
|---|--:|--:|
| sa's 1,896 spams, each delivered once | 0.3% | 7.2% |
| sa's 3,735 hams that are not framed | 0.1% | 2.3% |
| its 415 that are | 12% | 85% |
| unsigned spam that every relay had before | 100% | 0 |
| the same, each copy signed by another domain | 0 | 100% |
| framed, and signed by a stranger or a shared domain | 0 | 100% |
| framed, and signed by a known sender | 0 | 0 |
| a stranger's newsletter: after signed clones; after clones that link to their signers | 0; 0 | 0; 100% |
| a familiar sender's, after those | 0 | 0 |

Ham that is not framed scores if it shares a key with some that is, or with mail that has reached four relays.

## The whole score of recipe 6

The manual has only some of these rows. Each pair is sa, modern, in percent.

| | marks | marks and hints | Pyzor | Rspamd |
|---|--:|--:|--:|--:|
| recall, counting for ten minutes | 0.0, 0.7 | 0.3, 3.4 | 0.2, 1.9 | 0.3, 4.7 |
| counting for a day | 0.1, 3.2 | 3.6, 7.6 | 1.3, 6.1 | 3.8, 7.8 |
| **counting for a week, as [a small network](../docs/window.md) does** | **0.4, 3.9** | **8.9, 9.6** | 4.0, 6.9 | 8.8, 9.3 |
| counting for ever | 1.6, 7.1 | 24.5, 23.4 | 8.2, 13.4 | 22.1, 23.2 |
| ham that shares a key with spam or unrelated ham | 0, 0 | 0.05, 0.08 | 0.05, 0.08 | 0.96, 1.14 |
| still listed after one random word | 0, 0 | 97, 97 | 45, 34 | 98, 99 |
| after 5% of words are replaced (our target: 90) | 0, 0 | 75, 81 | 5, 0 | 85, 90 |
| after 100 words of prose are appended (80) | 0, 0 | 73, 73 | 65, 29 | 46, 60 |
| or prepended (80) | 0, 0 | 73, 72 | 53, 24 | 39, 56 |

A spammer who splits its copies among the three scopes of strangers brings recall, counting for ever, down to 9 and 11.
