# Each interface, with a million remembered

**The problem.** A model that had not written the code timed every way of calling a node, and set targets. `tallylab interfaces` is its program, brought into the lab.
It found a message's 430 lookups to be most of a node's work on mail, and one thread's calls never to share a sync.

    make build && bin/tallylab interfaces

[Performance](../docs/performance.md#each-interface) has the table, before and after. That run and those below shared a virtual machine of 32 AMD EPYC cores, ten at a time, each on three cores.
A UDP echo did 163,000 a second there, bare `net/http` 50,000, and a signature took 28 µs. The targets were set where those were 176,000, 64,000 and 23 µs.

## What each change gained

Each row adds one change to the row above it in time. They are single runs, and **repeats differ by a tenth, so smaller gains are not shown to be any.**

| change | call | before | after |
|---|---|--:|--:|
| a Bloom filter for each file of past listings | scan, 5 kB | 309 | 422 |
| | DNS list | 56,000 | 75,000 |
| repeats are answered within their batch, which also shares readings of the clock | `check`, repeats | 48,000 | 122,000 |
| [the backlog](backlog.md), in the same commit | `check`, half new | 1,400 | 47,000 |
| a search reads no clock | scan, 5 kB, with the row above | 422 | 448 |
| | `check`, repeats | 122,000 | 133,000 |
| plain words take a short cut, and seven patterns are compiled late | scan, 5 kB | 448 | 636 |
| | `replay`, 100 kB | 89 | 161 |
| | `fingerprint` (ms) | 17.5 | 15.8 |
| a message's keys are sifted together | scan, 5 kB | 691 | 664 |
| | its p50 (ms) | 2.06 | 1.50 |
| a DNS response is built in place, and the list is looked at once | DNS list | 85,000 | 95,000 |
| no branch for each letter, and fewer allocations | `replay`, 5 kB | 1,700 | 2,090 |
| garbage may gather in the milter | scan, 5 kB | 706 | 851 |
| triples are sorted by their first bits; large messages are copied less | `replay`, 100 kB | 281 | 315 |
| | scan, 10 MB | 35 | 73 |
| a call yields before it syncs | observe 1 | 1,020, with 3,515 refused; 2,200 at the start | 7,700 |
| the roster's large frame is apart | observe 1 | 7,700 | 8,100 |

Sifting shows no gain in its one run of the rate, though the lookups that it spares were 39% of the node's profile. On SpamAssassin's corpus the short cut alone took reading from 8.3 to 10.8 MB/s.

**Keys are unchanged.** Before and after each step we compared the whole sketch of 6,053 real messages, of a mutation of each, and of 150,000 made-up ones.
`FuzzTheShortCutGivesWhatTheLongWayDoes` keeps the two ways equal.

## What failed, and wrong guesses

- The filter first chose its word by a hash's high bits, to be filled in order. A file that has only a range of hashes then passed a fifth of all others.
- The scan's client named no recipient, so the site counted each message as another reader's, and rightly hinted at their shared text. The lab called that 224 wrong answers.
- A cheaper clock, which reads the boot clock only when Go's two have moved apart, was not taken. It changes what notices a suspension.
- Merkle batches of claims were not built. An earlier trial with no signatures at all bounded their gain at 19 µs a claim.
- The milter was given a node's pacing of the collector, which suits letters and not large messages: a scan of 10 MB fell from 50 a second to 35, until it was copied less.

## A trial that should be taken

[trials/one-clock-for-a-batch.patch](trials/one-clock-for-a-batch.patch) has two changes. The driver's lock counts its turns, so a batch of questions reads the clock once while the node rests. And the milter's collector never allows less garbage than Go's would.
Only the inlet's tests were run with it, so it is not in the product. These are CPU times in µs, in runs that took turns on a busy machine. The third pair was cut short.

| call | without | with |
|---|--:|--:|
| Pyzor `info` | 10.9, 10.3, 11.2 | 8.6, 9.2 |
| `check`, repeats | 8.7, 8.6, 9.9 | 7.4, 7.1 |
| scan, 10 MB | 15,300, 15,500, 19,700 | 13,300, 13,900 |
| milter, 10 MB | 40,000, 42,900, 49,000 | 36,000, 34,100 |

An earlier pair went the other way: `info` took 7.2 without and 10.0 with it, and repeats 6.3 and 8.0.

## What stands in the way of the rest

| target | why it is missed |
|---|---|
| `GET /v1/items`, 35,000 | Bare `net/http` takes 20 µs there, of the 29 allowed. In a profile, the node's own part was 39%, and a quarter of that JSON |
| DNS, 110,000; `info`, 130,000 | The kernel takes 5.8 µs of the 7.7 to 9.1 allowed. A quarter of these questions are for a remembered listing, which is read from its file twice: to answer, and to keep it |
| `check`, half new, 100,000 | The node counts 2,100 to 3,200 new digests a second meanwhile, at about 100 µs each. That is a quarter of its core |
| observe 1, 12,000 | HTTP takes 20 µs, a signature 28, and sealing 15 or more, of the 83 allowed |
| milter, 10 MB, 50 | Nothing announces the size, so the buffer doubles; and the library allocates each piece again |
| `fingerprint`, 8 ms | The message takes under 1 ms. The rest is the start of a program of 31 MB, spread over dozens of packages |
| a start with a full window, 1 s | `tallylab interfaces window` measures it, and was not run |
