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

What is left to try: the list as one arena with an open-addressed index, about 44 bytes an item in
place of 85, with nothing for the collector to follow.

The same run found that an expiry of 35,000 entries overflowed the feed of changes, and sent every client back to read
the whole list. The feed now keeps an expiry whole; that fix has a unit test, and has not been run at that size.
