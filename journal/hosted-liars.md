# Hosting many liars in one process

Among 1,000 peers, liars took 7.7 of 32 cores, and the lab 1.3 to 2. We wanted a liar at 1.0% of a core, and the lab at 0.7 cores.
**The first is missed: a liar costs a fifth to a quarter less. We saw no clear gain in the lab,** and measured neither among 1,000.

All runs are of `siege`, on a few cores of a machine whose others were full. Runs a minute apart differ by a tenth or more.

## What a host is

Up to 48 liars, dealt by committee, share a runtime, a roster and a den, and pass frames to each other in memory. They tick six at a time, back to back.
They have no API, guests or memory of past listings. So an honest node that asks one for a roster or a past listing now gets nothing, where it used to get the truth.
At first they had no pleas either, which [kept some nodes stale](bugs/hosted-liars-kept-a-node-stale.md). The costs below are from then.

[We had not built this](thousand.md#the-liars-own-cost) because one process gets a smaller share of a full machine. A host has a thread for six liars, and the priority that gives those their weight.
Where it may not raise its priority, each liar still gets a process. The summary's `attack` shows what liars sent and how late they ticked, either way.

## What it gains

Two networks ran side by side, on four cores each, and then changed cores. Only the hosting differed. Four cores have room for 63 peers, and not for 126.

| | 63, apart | 63, hosted | 126, apart | 126, hosted |
|---|--:|--:|--:|--:|
| a liar, % of a core | 2.45, 2.62 | 2.06, 1.98 | 2.19, 2.15 | 1.59, 1.74 |
| its ticks a second | 19.4, 18.7 | 19.9, 20.3 | 5.9, 5.9 | 14.0, 12.3 |
| how late, in ms | 1.3, 2.4 | 1.9, 1.1 | 26, 35 | 11, 14 |
| p99 time to flag, s | 1.2, 1.4 | 1.3, 2.0 | 8.0, 20.9 | 9.5, 12.9 |
| violations | 0, 0 | 0, 0 | 1, 180 | 1, 22 |

What a liar sent honest peers in those runs, as messages; kB, a second:

| | 63, apart | | 63, hosted | | 126, apart | | 126, hosted | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| reports, retries, copies | 97.4; 120.6 | 94.8; 120.1 | 96.9; 119.3 | 95.6; 120.2 | 167.7; 130.3 | 170.2; 131.2 | 194.2; 134.0 | 178.9; 129.4 |
| share | 13.2; 2.0 | 13.9; 2.0 | 13.6; 2.0 | 13.5; 2.0 | 1.6; 0.4 | 2.7; 0.8 | 8.5; 1.5 | 9.6; 1.8 |
| batch | 11.0; 20.5 | 11.2; 24.6 | 10.4; 23.6 | 11.0; 30.1 | 7.4; 22.9 | 7.4; 21.5 | 10.2; 28.2 | 10.1; 21.7 |
| seal, signature, receipt | 15.8; 1.8 | 16.5; 2.0 | 20.1; 5.0 | 16.8; 2.5 | 15.6; 4.8 | 13.2; 2.2 | 14.2; 2.3 | 16.2; 3.6 |
| probe, missing | 11.6; 0.1 | 11.4; 0.1 | 11.1; 0.1 | 11.6; 0.1 | 46.0; 1.0 | 43.5; 1.0 | 51.8; 1.5 | 49.8; 1.1 |
| proof, recount, offer, request | 5.0; 2.4 | 5.3; 2.5 | 6.0; 2.9 | 7.1; 3.3 | 13.4; 5.1 | 12.5; 4.6 | 14.0; 5.7 | 11.8; 5.1 |
| proposal, vote, head, head_votes, update | 1.9; 0.2 | 1.7; 0.2 | 1.8; 0.2 | 4.7; 0.8 | 2.2; 0.3 | 6.2; 1.5 | 6.2; 1.5 | 2.5; 0.4 |
| announce, fetch, summary, inventory, roll | 113.3; 5.1 | 111.5; 4.7 | 112.4; 4.8 | 116.4; 5.0 | 82.2; 4.1 | 94.3; 4.5 | 116.3; 5.0 | 90.8; 4.2 |
| question, answer | 4.8; 0.5 | 4.5; 0.4 | 4.9; 0.5 | 4.8; 0.5 | 3.6; 0.4 | 3.9; 0.4 | 4.0; 0.4 | 3.7; 0.5 |
| heartbeat | 103.2; 1.8 | 102.1; 1.8 | 106.1; 1.9 | 111.6; 2.0 | 88.3; 1.6 | 93.7; 1.7 | 120.5; 2.1 | 101.5; 1.8 |

Ballots vary most, which we put down to whether a liar proposes. On full cores hosted liars attack harder than they did apart, where they slowed their tempo like any node.
Among 150 on eight cores, in turn, a liar took 3.05% and 3.47% apart, and 2.54% and 2.58% hosted.

## What failed, and wrong guesses

- **We expected warm caches to halve the cost.** About half of a hosted liar is still its honest core, and three tenths its links to honest peers. We take each liar's own data to be as cold as before.
- **Crews of 16, each liar ticked at the round nearest to its time.** In one run that was 13 ms late on average. Liars read that as a crowded machine, ticked half as often, and sent a quarter of the shares. The summary showed it. A liar is now ticked at the last round before it is due.
- **No log on disk** was not built: at five-minute epochs it would not fit in memory. A host writes each log once a second, and never syncs. The disk's part fell from 9 to 3 hundredths of 1%.
- **One decoded list** was not built either. Taking updates costs a hosted liar about 3 hundredths.

## The lab's own cost

It now writes its requests by hand, gives liars their mail without HTTP, and ends its sleeps together every 5 ms, which can only add to the times that it reports.
Among 150 it took 47% of a core in both runs before, and 36 to 44% in three after. That is within the noise, and no change was timed by itself.
Signing stamps takes 0.27 cores among 1,000, and stays.

## A second try

We wanted the liars among 1,000 at 3 cores, from 6.0, and the lab at 1, from 1.6. **Both are missed: a liar costs a sixth less, and the lab 8% less.** These runs are not among 1,000.

We had meant to keep the log off the disk, and to share certificates, stamps and the list. A profile among 400 ruled that out, and neither was built:

| a hosted liar's time | % |
|---|--:|
| its honest core, as member, juror, prover and holder | 45 |
| sockets and TLS | 19 |
| taking frames apart, rewriting them, and forging | 15 |
| the collector, the scheduler and growing stacks | 8 |
| certificates and the list. It already checks no signature | 3 |
| taking its mail | 3 |
| writing its log | 1 |

Honest peers receive what the core makes. A liar without one would send them fewer batches and proofs, and so lighten their load.

| change | gain by itself | how it was measured |
|---|---|---|
| huge pages for a host's heap (`d8e4e835`) | 11% of a liar, for 5% more memory | two hosts in one network of 180, one with it: 2.21% and 2.49% of a core |
| goroutines that keep their stacks, and huge pages for the lab (`05df3be2`) | nothing that we could see for a liar; 10% of the lab | the same: 2.33% and 2.29%. The lab took 43% and 47%, in turn |
| one call for the mail of a host's liars, which waits up to 25 ms (`fd39199a`) | not measured apart | the calls were 3% of a host's profile, and 5% of the lab's |
| crews of 15, not kept | 3%, within the noise | two hosts: 1.93% and 1.99% |

For all together, two networks of 78 ran side by side on four cores each, from `385cf999`, and changed cores between runs. Each cell has before, and then after.
The messages are those that one liar sent honest peers in a second.

| | `siege` | `siege` | `siege` | `hostile` |
|---|--:|--:|--:|--:|
| a liar, % of a core | 1.97, 1.68 | 1.95, 1.60 | 1.83, 1.55 | 3.14, 2.92 |
| the lab, % of a core | 29.9, 27.6 | 26.1, 23.9 | 28.4, 26.1 | 25.7, 22.8 |
| a liar's ticks a second | 20.0, 19.9 | 19.6, 19.9 | 20.2, 20.0 | 13.7, 14.1 |
| reports, retries, copies | 151.5, 151.3 | 153.4, 156.5 | 123.7, 119.4 | 171.1, 188.5 |
| share | 14.5, 15.4 | 18.8, 19.0 | 16.9, 16.4 | 25.9, 24.7 |
| batch | 4.4, 4.5 | 4.6, 4.8 | 4.2, 4.7 | 13.9, 15.0 |
| seal, signature, receipt | 5.9, 6.4 | 6.8, 6.8 | 5.7, 6.2 | 24.9, 27.6 |
| probe, missing | 18.9, 18.6 | 18.1, 19.4 | 18.5, 17.9 | 18.9, 21.7 |
| proof, recount, offer, request | 6.9, 7.5 | 9.2, 8.7 | 6.7, 7.2 | 55.5, 52.3 |
| proposal, vote, head, head_votes, update | 2.0, 3.7 | 3.4, 2.9 | 1.7, 1.4 | 59.2, 50.2 |
| announce, fetch, summary, inventory, roll | 118.3, 123.0 | 125.4, 125.8 | 120.7, 120.6 | 94.8, 97.6 |
| heartbeat | 95.3, 99.2 | 105.1, 105.5 | 97.1, 96.3 | 110.9, 114.0 |
| kB of all kinds | 121, 123 | 117, 126 | 112, 116 | 190, 190 |
| p99 time to flag, s | 1.1, 1.2 | 4.1, 1.8 | 1.5, 1.3 | 16.1, 12.9 |
| violations | 0, 0 | 0, 0 | 0, 0 | 11, 1 |

In `hostile` the cores were up to 98% busy, and some peers were still stale 10 s after the cut in halves had healed. We take that for [L130](bugs/full-machines-list-little.md), but did not trace it.
