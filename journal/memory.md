# Memory, with five-minute epochs

## How we knew

With 20 s epochs a node is 30 to 35 MiB, which hides the problem. By arithmetic, a five-minute epoch
gives a member 176,000 reports, at about 44 bytes of index each, and it keeps four epochs: 31 MB of a 48 MiB budget.

## Options

| Option | Index in memory | Why not |
|---|--:|---|
| A smaller slot for items seen once | about 16 MB | without its digest, a damaged report looks like a forged one |
| Drop old indexes, and scan the log to answer | about 10 MB | 18 MB read for each question, which anyone can ask |
| **Move an old epoch's index to the log, in buckets** | about 10 MB | |

A past epoch is kept for promise 3, and hardly ever asked about. So four bundles' time after it ends its index is
written out by hash, and a question reads one bucket of 3.6 kB. If a bucket is damaged the tally is made
again from the bundles. It costs 5 MB of disk an epoch.

## Measured

One run of `siege` at 1,000 peers with five-minute epochs, with that change (we did not run it without):

| End of epoch | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Items listed | 34,000 | 78,000 | 124,000 | 166,000 |
| Mean resident (MiB) | 47 | 64 | 75 | 85 |

That is 55 MiB at 50,000 items, against a target of 48, and we never saw it level off. We had worked on the
wrong part: of 41 MiB of live heap, tallies were 22%, and the list with its items' names 37%. This load
lists 45,000 items an epoch, and an entry stays for four.

The same run found that an expiry of 35,000 entries overflowed the feed of changes, and sent every client back to read
the whole list. The feed now keeps an expiry whole; that fix has a unit test, and has not been run at that size.

## A compact list, and less garbage

| Change | Before | After |
|---|--:|--:|
| Each epoch of the list is one open-addressed table over packed names; bytes an item, the feed of changes included | 89 | 56 |
| Pages and changes are written 32 KiB at a time | an expiry's whole answer in memory, three times over | |
| The garbage that may gather shrinks as the heap nears 26 MiB; at the least | 40% of the live heap | 25% |

The first figure is from `go test -bench Fill ./internal/count/list`, with 50,000 fingerprints of 32 bytes.

We had no machines for 1,000 nodes, so we ran 72 under `siege` with five-minute epochs, and gave each 45,000 made-up entries at its start. Half ran the
old list, collector and links, and half the new, with [huge pages](around-the-protocol.md). The run was starved for three minutes by another, and had a backlog.

| mean resident (MiB) of 27 and 21 honest nodes | after 5 minutes | 7 | 9 | 10 |
|---|--:|--:|--:|--:|
| old | 47 | 55 | 60 | 62 |
| new | 43 | 49 | 53 | 54 |

The list had 51,000 items at the end. **That is 7 or 8 MiB better, and still over 48; nor have we seen it flat.** Of twelve nodes that we looked at, nine were near 48 and three, of whose roles we made no note,
between 58 and 96. In another such run, of 48 nodes with 7,000 items, 17 MB was live: 5.7 of tallies, 2.7 of tips and 1.7 of the outbox. Another 14 MiB is the program's
own pages, which all nodes share.
