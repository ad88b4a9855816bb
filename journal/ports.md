# The Pyzor port and the DNS list

We wanted SpamAssassin and Rspamd to count with no code of the postmaster's, and to be no slower than the servers that they ask today.
What their clients do we read in Debian's copies, and then tested against them.

## A check is a sighting, but cannot wait for one

Filters check every message and report almost none, so checks are what there is to count. But the peer is locked during a tick, a sighting
costs a signature, and a relay may make only 1,050 a second.

| option | |
|---|---|
| observe, then answer, as the API does | a check would wait for the tick and the disk, and fail when the node pushes back, though the list is good |
| answer, and drop what the peer refuses | loses every sighting of a burst, or of a start |
| answer, and queue; drop and count beyond 4,096 | **chosen**. A crash loses the queue, which the guide says |

The queue remembers up to 32,768 digests of this epoch, so a campaign's thousandth copy takes no room in it and no signature.

A stale node could have answered 0, which SpamAssassin cannot tell from an error. We answer 503, because "not listed" would be a guess. Its Perl
client reads the counts whatever the code, so errors carry them too. A listing takes 4 holders in any network of up to 1,000 and SpamAssassin
scores from 5: with the true count, a campaign that had only just been listed would have passed. So `check` raises it, and `info` does not.

## Names

A resolver may ask for one label at a time. If a fingerprint of 64 digits is cut in halves, the second half is itself a fingerprint: it would be
counted, and its NXDOMAIN would end the search. Cut after 63 digits, what is left is always odd or short, so it names nothing, and gets an empty answer.
A test tries every length, and another goes through Unbound set to be strict. Plain lookups count nothing, so that `dig` is harmless.
We parse with `x/net/dns/dnsmessage`, which is only a codec, and whose module we already had.

## What Rspamd should hash

| option | |
|---|---|
| its own digest of the body | needs no code, but changes with any personalisation, and makes a third population that must reach T alone |
| the milter's fingerprint | some 500 lines and Unicode tables, to be kept equal in Lua |
| its Pyzor module | needs a service that starts Python for each message, and with Redis caches a clean answer for two hours |
| Pyzor's digest, in Lua | **chosen**: 90 lines, and it counts with SpamAssassin's relays |

The test holds it to Pyzor's own digest on six messages: plain, short, base64, quoted-printable, HTML and multipart. We have not tried it on real mail.
We turn off Rspamd's check of a list's health, since we expect that a stale spell would make it stop asking, and so counting.

Trying the guide, we found that SpamAssassin did not use the `~/.pyzor/servers` of the shell that ran it. The guide names the folder.

## Speed

All figures are measured; [performance.md](../docs/performance.md#beside-pyzord-and-rspamd) has the tables. We expected Rspamd to be at its best with Redis,
which is its default and what the design had measured. With SQLite it was 1.6 times as fast, so both run.

We read and write in batches of 32 from the start, and step aside for the tick as it does for clients. In the first profile, flat out on one core,
57% was the kernel's. The largest part of our own was curve arithmetic, and the holder turned out to verify each claim that it had just signed. Without that, a check at 2,000 a
second went from 115 to 76 µs, in one run each on a shared machine.

Flat out for 30 s on one thread, the node gave 2.8 million answers, none of them stale, and took 34,400 sightings. No node of the twelve passed 73 MiB.

## Four cores

One thread could not keep up with several of Rspamd's workers, so a port has as many as `GOMAXPROCS` allows. On one socket **that did not scale**: four cores gave
170,000 a second to Rspamd's 212,000, and were less than half used. We suspected the batches, and tried 4, 8 and 32 on two cores of a busy machine. Runs of one size ranged from
89,000 to 168,000, more than the sizes differed, so we learned nothing and kept 32.

The cause was in how threads wake. Go lets one goroutine wait for a socket, and each wakes the next. The woken one is queued behind its waker, and an idle thread
sleeps 3 µs before it takes that one over. But a node gives its timers 2 ms of slack to save CPU, which that sleep gets too. We read this in Go's scheduler, and
then measured each remedy on an idle machine, in three turns of 5 s:

| four cores, 64 clients | checks a second (range) | cores busy |
|---|--:|--:|
| one socket, slack | 180,000 (164,000 to 186,000) | 1.8 |
| one socket, no slack | 241,000 (221,000 to 248,000) | 2.8 |
| a socket for each thread, slack | 261,000 (255,000 to 277,000) | 2.9 |
| **a socket for each thread, no slack** | 267,000 (249,000 to 279,000) | 3.1 |

With its own sockets the port hardly minds the slack, so the last two cannot be told apart. We drop it all the same where there are several threads, since any other
hand-over between them would meet it. With 256 clients the node answered 342,000 and Rspamd 224,000. There is a price: at 2,000 a second on four threads a check takes 116 µs of CPU, and took 87 in the earlier run.

`SO_REUSEPORT` would let a second node share the address unawares. So the first socket is bound without it, and sets it afterwards.
