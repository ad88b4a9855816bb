# Remembering listings

**The problem.** A listing lapses in about 20 minutes, and the median campaign spans 30 days. In one mailbox, recall was 0.3% with ten minutes of history, 3% with a day,
17% with a week and 28% with a month. Counting over days would cost each committee member gigabytes. But every node already sees every listing, and can keep them.

**Where.** The budget is 256 MiB, and the plan is 167 listings a second. The figures for writes are arithmetic.

| option | |
|---|---|
| a map in memory | Lost at a restart, and several times a node's whole memory |
| one hash table on disk, as first designed | Each listing dirties a page: 680 kB/s, or 59 GB a day. A thousand nodes on one test machine would fill its page cache |
| a B-tree from a library | The same scattered writes, and no fixed size |
| a log, with an index in memory | Writes least, but the index is as large as the log |
| **15 sorted files, of which the newest is rewritten once an epoch** | 8 MiB on average each five minutes: 28 kB/s. Forgetting is deleting a file. An idle node uses nothing |

A note is 12 bytes: 64 bits of hash and a time. The budget holds about 20 million: 35 hours at the planned rate, and the full week at a fifth of it. The design's 10 bytes
would have held a fifth more, with a shorter hash and a coarser time. A note that matches this relay's mail is copied to the newest file, so a flood of junk pushes it out last.

**Measured,** with all 15 files in use and in the page cache, on one core of a busy machine (`go test -bench Full ./internal/node/remember`): a lookup that finds nothing takes 40 µs, and
a flush of 32,768 notes 48 ms. The first version allocated 46 kB for each lookup. We did not measure a cold disk, where a lookup is 15 reads.

**A week, not a month.** A month would recall more, but memory also prolongs what liars list, and a sender that is marked cannot become [known](known-senders.md). For the same reason a memory scores 2 and not 3, and never refuses mail.

**A listing is dated by the epoch in which it was counted,** not by when the node saw it. Otherwise a node that replays its log after three days would take old listings for new.

**When to write.** We began with every five minutes. With short epochs a listing could then lapse, and be lost in a crash, before it was ever written. Once an epoch needs no constant of its own, and a listing outlasts that.

**`popular` is untouched.** The promises are about it, so a memory is a further field on `not_popular`.

**The Pyzor port and the DNS list** at first left it out, since their clients take any answer for a hit. But a Pyzor server keeps reports for months, and its users expect as much: ours forgot in 20 minutes, which by the figures above loses nearly all recall.
SpamAssassin scores a Pyzor hit at about 2, which is what we give a memory anyway. So Pyzor gets the least count that scores, with the age in its diagnostic, and the DNS list a second address, as such lists do.
Neither protocol carries a sender, so known senders cannot apply there, and the guide says so.
