# A site's own evidence

**Problem.** A model that tried 546f15f5 as a postmaster would have got nothing from it alone. A phish that was sent 90 times to three relays, and reported at all three, stayed `not_popular` even there. `init` refuses one member, and a site is to run one node, so three MX hosts counted for nothing.

## A node with no network

| option | |
|---|---|
| a network of one, with a threshold of one | It would sign, hold and list for itself, and every rule of the core would need a case for one member. A count would still be of relays, not recipients, and joining would mean leaving one network for another |
| the evidence in the milter | No node is needed, but `report --dir`, the page and several milters would each need a way to it |
| **the node without its peer** | About 150 lines. The same folder, files and mail API serve all three kinds of node, so joining moves nothing. A call that needs a peer has no `alone` handler, and answers 409 |

Such a node says epoch 1. With 0 a client takes it for one that is starting, and with a clock's epoch it would go back on joining.

## How it enters a verdict

The site is a second `judge.Network`, and the same rules run on both. The higher score wins, and the network at a tie, since only its count can have mail refused.
The other way was to merge the two in each lookup. Then a trait that is listed here could join one that is listed there to make `similar`. But a stale network would have had to answer for some keys and not others, and the header could not say whose the score was.
When the keys of a sender's network and mailer were added at the same time, they worked here with no further rule.

A node with no epoch answers 503, as its clients are promised. At first the site's evidence was then lost too, for as long as a network stayed down after a restart. Now the 503 carries the finding, and a report is noted before it is refused.

## How much evidence

`TestACorpusAtALoneSite` gives one lone site SpamAssassin's corpus: 1,896 spams and 4,150 wanted messages, each for one of 100 users. Reports come an hour late. Each cell has the percent of spam, and of wanted mail, that gets a score. Each row changes one thing. The first was chosen before any was measured.

| | users report 30% of spam, and 1% of wanted mail | users report all spam | traps get 30% | traps get all |
|---|--:|--:|--:|--:|
| **as built** | **7.8, 0** | **24.2, 0** | **16.9, 0** | **36.0, 0** |
| reports last 7 days, not 30 | 4.6, 0 | 16.0, 0 | 9.9, 0 | 25.6, 0 |
| 90 days | 11.3, 0.02 | 29.4, 0.02 | 21.7, 0.02 | 40.6, 0.02 |
| any trait counts from one message | 10.1, **2.31** | 27.7, 0.02 | 23.6, 0.02 | 42.6, 0.10 |
| a passage or a file takes three messages too | 5.7, 0 | 18.6, 0 | 5.7, 0 | 18.6, 0 |
| one user marks | 16.9, 0 | 36.0, 0 | 16.9, 0 | 36.0, 0 |
| three users, not two | 5.9, 0 | 19.5, 0 | 16.9, 0 | 36.0, 0 |

- The 2.31% is 96 messages with the links of wanted mail that was reported by mistake. So traits that wanted mail shares take three messages.
- One user would do no harm in this corpus, which has one copy of each wanted message. At a real site a newsletter has many, so one click only hints, and only at the very same message.
- 90 days catch more, and keep a mistake three times as long. The corpus has no modern newsletters to weigh that with.
- **Counting recipients catches nothing here:** 0.0% at ten, and 1.0% at four. The corpus is a few people's mail, and cannot show what that rule gains or costs. Ten is a guess: above a family or a team, and below a phish sent to all staff.
- A filter counts as one user. It may refuse a bank's real mail for its sender's address, and that should not mark other copies for a month.

## The ports, the export and the watch

At first these had only a network's listings, so a site that uses Pyzor's client got nothing for its own reports. A report now also keeps the message's Pyzor digests, as keys that stay at the site.

Counting a lone node's `check`s as recipients was weighed, and not built. A question names no recipient and no sender, and all of one site's password resets share a digest, so the tenth would be flagged.
`pyzor report` is not taken either: it is often what one user's click runs, and does not say whose.

## What is stored

Reports cannot be made again, so they are outside `data/`, and each is synced before it is in force: 1,895 took 4.2 s on two busy cores, most of it in reading the messages.
Counts are hashes, saved each minute. Scored mail is in the same kind of spool as the ids of copies, with the words that a search needs ahead of each line's JSON. The fullest, 128 MiB, is searched in 0.16 s, so it has no index.
Each has its version in its name, as a plea has, and a golden file.

**A report that a network has cannot be withdrawn there.** Holding a user's report back for some minutes would let a slip be undone, but would delay every true report by as much, and one relay's word marks nothing. So `--undo` ends it at the site, and says `shared=yes`.

## Time

`BenchmarkMessage` sends a message of 2 KB to a member of seven. Each cell is the median of four runs' medians, in ms, with the two commits taking turns on an idle machine.

| | milter, new | milter, listed | scan port, new | scan port, listed |
|---|--:|--:|--:|--:|
| before | 3.83 | 2.74 | 2.30 | 1.45 |
| with the site's evidence and the history | 3.99 | 3.05 | 2.67 | 1.59 |

So it had grown, by 4 to 16%. A message has some 200 keys, and each verdict was named in hex and dated, though nearly all are dropped. That is no longer done, and a key is made with one allocation.
The second comparison has all of that, the new keys of spam reports, and other work on the node; what each change gained by itself was not measured there. The ranges are over the four runs.

| | milter, new | milter, listed | scan port, new | scan port, listed |
|---|--:|--:|--:|--:|
| before | 4.12 (3.72 to 4.36) | 3.00 (2.88 to 3.19) | 2.57 (2.29 to 2.79) | 1.55 (1.37 to 1.57) |
| at `ef70fdca` | 3.82 (3.53 to 4.30) | 2.90 (2.45 to 3.43) | 2.32 (2.16 to 2.46) | 1.55 (1.23 to 1.90) |

That is no growth, and too noisy to call a gain. In the judge alone, `BenchmarkSite` puts the site's evidence at about 0.04 ms of 0.26, and a score with its record at 0.08 ms more; before only the one key's kind was worked out, that was 0.34.

## Mistakes

- A key that was never bulk had the time 0. With a clock in 1970, all mail was `spam`. A profile's fake node had such a clock.
- A model that had not written the code found that `ada` and `ADA` were two users, that a mistake in a lone node's settings was blamed on its lack of a network, and that `--hosts 0.0.0.0/0` was taken.
