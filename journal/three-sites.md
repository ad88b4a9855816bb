# This protocol in three sites

Every run here is on rented virtual machines of 8 cores, dealt out to three sites, with a round trip of 100 ms and 1% loss each way between any two.
Their traffic goes through tunnels that use their own cores. Speeds vary between runs, and processors by up to a factor of two between machines.

## The questions, written before each cluster was taken

**First cluster: 14 machines, 1,000 peers, at `e5818cad`.** One machine carries 440, so nothing smaller can answer these.

1. Does `siege` keep every promise at 1,000 peers, given room, over real delay and loss? What does each role cost there?
2. Is anything lost, or any answer wrong, when at peak load: 5% restart while half of the peers get one item; machines lose power, and with it unsynced writes;
   a machine is destroyed and its peers return with empty disks; disks are slow; a site is cut off; the roster changes?

Plain `siege` filled those machines, and so a late item could not be put down to a fault. The second question was then asked of 700 peers, with the full mail.

**Second cluster: the same, at `9703fb2c`.** The first run's recounts failed and multiplied, and no simulated network of 70 to 126 peers did that. Does the rewritten jury?

**Third cluster: 48 machines, 2,500 peers, at `dea554e8`.** That is about the least size with two hops and two juries by default, and none such has ever worked. Does it, and what grows?

**Fourth cluster: 14 machines, 1,000 peers, at `dfb2b01d`.** With real epochs of five minutes, all that is kept for an epoch is 15 times as large. Do the promises hold, and what memory does it take?

**Fifth cluster: 70 machines, 2,500 peers, at `a21b51e9`.** Several machines of the third were full. Do two hops keep every promise when none is?

**Sixth cluster: two networks of 1,000 peers on 14 machines each, with packets of 1,500 bytes, at `9b335466`.** Much of the node has been rewritten since the first.
Do the failures still lose nothing, now at full size and mail? And has the jury's fix mended five-minute epochs?

**Added to it: 70 machines, at `4ec54acc`.** A slow peer now puts its list first sooner. Do 2,500 keep every promise? Only if so, 70 more: do 5,000?

The sixth cluster's later runs had no question written first. They replayed the site cut after each fix, and played `peak` at 5,000 and `siege` at the last commit. All six took 610 core-hours.

**Seventh cluster: two networks of 1,000 peers on 14 machines each, with packets of 1,500 bytes.** Peers now slow their tempo before their mail, repair within a budget, keep slow links, and file mail ahead of a roster change.
One machine has no distance, loss or tunnels, and its peers have under half as many links to change. Do a roster change and a cut site still tip 1,000 peers over? Does a loss of power still lose items? Is p99 under 2 s?

**Eighth cluster: the same, and one machine for the checker.** In the seventh, a second roster change still overloaded the network, recounts held listings up after a cut, and the jury stalled under `peak`.
Each has had a fix since, and the simulator showed only the second. Are they mended? Only if so, 70 machines: do 5,000 peers fit 560 cores?

**Ninth cluster: 105 machines for 5,000 peers, 14 for 1,000, and the checker.** `siege` and `peak` now keep every promise at 1,000. Carriers, juries and heads have all changed since two hops last ran on real processes. Do 5,000 keep them too?
By the last such run's load, 560 cores would be full, so we take 840. And with an old version's repairs sent lazily, does the second roster change still overload 1,000?

**Tenth cluster: 140 machines, 14 more, and the checker.** 5,000 failed on 840 cores. Is that for want of room, or has the node become worse than it was on 1,120?
Most of those machines then become seven networks of 1,000, to ask the sixth cluster's questions of the finished node, and whether a roster change fits 168 cores. The other 14 play an epoch of five minutes.

**Eleventh cluster: 14 machines and the checker.** Members no longer hand over what holders file themselves, and an old version's provers defer. Do 1,000 peers on 112 cores now get through both roster changes?

**Twelfth cluster: five networks of 1,000 peers on 14 machines each, and the checker.** Recovery from overload, the second roster change and recounts after a cut have each had fixes since, all tried without distance or tunnels.
Do `siege`, `rosters`, a cut site, `peak` and a loss of power now keep the promises on 112 cores? And does a short timing of a machine's cores say how full it will be?

**Thirteenth cluster: three networks of 1,000, and the checker.** In the twelfth, a cut site lost items: the pace stayed at its floor for a minute. No simulation shows that.
Is it mended if recounts give way to late listings, if a late jury's word holds back only recounts, or by both?

**Fourteenth cluster: two such networks.** Both changes together lost nothing, but on the quickest machines, and three rules have changed since. Does the finished node lose nothing in a cut, or in two roster changes?

**Fifteenth cluster: 256 machines.** 10,000 peers have three juries, half as many listings again as 5,000, and first proofs of 31 reports. 32 cores carry a tenth of them, and the slice has no forgers outside it.
Does `siege` keep every promise there, and what does each role cost? By the last run's load, 1,120 cores would be full, so we take the most that we can. Only if it holds: does `peak`?

## Every run

They are on 112 cores unless the row says otherwise, and faults are under `siege`. [The summaries](three-sites.jsonl) have the rest. No run broke `not_listed`, `saved`, `once` or `epoch`.
The checker prints only the first violations of each key, and those that we read were all of lateness.

| commit | peers | run | busy (%) | flag p50 | p99 | `listed` | `count` | `stale` | never listed |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| `e5818cad` | 1,000 | `siege` | 84 | 9.2 | 67.6 | 610 | 503 | 667 | 356 |
| `e5818cad` | 1,000 | `peak` | 86 | 13.1 | 88.6 | 2,193 | 2,744 | 611 | 1,570 |
| `e5818cad` | 700 | 1 machine loses power, later 4 | 67 | 4.0 | 27.0 | 0 | 447 | 2 | 0 |
| `e5818cad` | 700 | half mail; a machine destroyed | 57 | 1.6 | 9.7 | 0 | 0 | 1 | 0 |
| `e5818cad` | 700 | half mail; site cut, slow disk | 52 | 1.5 | 6.8 | 0 | 0 | 0 | 0 |
| `e5818cad` | 700 | half mail; `rosters` | 63 | 1.6 | 5.8 | 0 | 0 | 0 | 0 |
| `9703fb2c` | 1,000 | `siege` | 66 | 2.0 | 3.6 | 0 | 0 | 0 | 0 |
| `dea554e8` | 2,500 | `siege`, 384 cores | 74 | 4.1 | 11.8 | 0 | 74 | 61 | 0 |
| `a21b51e9` | 2,500 | `siege`, 560 cores | 62 | 1.9 | 2.9 | 0 | 0 | 1 | 0 |
| `9b335466` | 1,000 | five-minute epochs | 60 | 1.5 | 16.2 | 0 | 0 | 600 | 0 |
| `9b335466` | 1,000 | 1 machine loses power, later 2 | 69 | 7.0 | 27.2 | 980 | 73 | 110 | 7 |
| `9b335466` | 1,000 | `peak` | 63 | 1.6 | 4.7 | 0 | 0 | 0 | 0 |
| `daf3de28`† | 1,000 | 1 machine loses power, later 2 | 67 | 3.3 | 24.6 | 3 | 10 | 29 | 3 |
| `daf3de28`† | 1,000 | site cut, slow disk | 78 | 18.5 | 133.5 | 13,213 | 418 | 667 | 2,415 |
| `4ec54acc` | 2,500 | `siege`, 560 cores | 53 | 1.6 | 2.4 | 0 | 0 | 0 | 0 |
| `4ec54acc` | 1,000 | site cut, slow disk | 79 | 16.1 | 131.7 | 9,325 | 2,072 | 665 | 2,256 |
| `4ec54acc` | 5,000 | `siege`, 1,120 cores | 57 | 2.0 | 3.1 | 0 | 0 | 4 | 0 |
| `f1c02c37`‡ | 1,000 | site cut, slow disk | 76 | 18.9 | 115.6 | 11,764 | 1,045 | 655 | 2,303 |
| `f1c02c37`‡ | 5,000 | `peak`, 1,120 cores | 58 | 2.1 | 4.4 | 0 | 0 | 0 | 0 |
| `f1c02c37`‡ | 1,000 | `rosters` | 81 | 71.0 | 139.9 | 15,802 | 0 | 767 | 13,074 |
| `ebc9e20c` | 1,000 | site cut, slow disk | 78 | 14.5 | 131.6 | 9,319 | 1,979 | 667 | 1,155 |
| `6d5c1160` | 700 | half mail; `rosters` | 53 | 1.4 | 5.5 | 0 | 0 | 1 | 0 |
| `6d5c1160` | 1,000 | `siege`, one machine starved | 62 | 3.9 | 10.9 | 1,144 | 0 | 61 | 0 |
| `6d5c1160` | 1,000 | `siege` | 58 | 1.6 | 2.4 | 0 | 0 | 0 | 0 |
| `6d5c1160` | 1,000 | `siege` | 58 | 1.6 | 2.4 | 0 | 0 | 0 | 0 |
| `6d5c1160` | 1,000 | a machine destroyed | 73 | 2.5 | 22.5 | 84 | 9 | 49 | 19 |
| `69377713` | 1,000 | `siege` | 63 | 1.6 | 4.8 | 0 | 0 | 0 | 0 |
| `69377713` | 1,000 | `peak` | 62 | 2.8 | 27.4 | 0 | 541 | 667 | 0 |
| `69377713` | 1,000 | site cut, slow disk | 68 | 4.9 | 24.2 | 88 | 485 | 667 | 0 |
| `69377713` | 1,000 | 1 machine loses power, later 2 | 64 | 3.7 | 19.5 | 0 | 0 | 4 | 0 |
| `b2f76bb7` | 1,000 | `siege` | 56 | 1.5 | 2.7 | 0 | 0 | 0 | 0 |
| `b2f76bb7` | 1,000 | `peak` | 57 | 1.6 | 5.5 | 0 | 0 | 0 | 0 |
| `b2f76bb7` | 1,000 | site cut, slow disk | 63 | 5.0 | 17.5 | 22 | 183 | 50 | 0 |
| `b2f76bb7` | 1,000 | `rosters` | 76 | 60.6 | 121.2 | 11,813 | 78 | 767 | 8,562 |
| `8044092e`§ | 5,000 | `siege`, 840 cores | 62 | 18.9 | 56.4 | 7,952 | 545 | 750 | 23 |
| `8044092e`§ | 1,000 | `rosters` | 72 | 68.7 | 138.4 | 14,326 | 0 | 767 | 12,081 |
| `8044092e`§ | 1,000 | `rosters`, its first 105 s, with fewer frames | 73 | 1.6 | 49.6 | 2,841 | 112 | 717 | 1,218 |
| `873f100e` | 5,000 | `siege`, 1,120 cores | 52 | 2.1 | 3.2 | 0 | 0 | 12 | 0 |
| `873f100e` | 1,000 | `siege` | 53 | 1.4 | 2.9 | 0 | 0 | 0 | 0 |
| `873f100e` | 1,000 | `peak` | 58 | 2.1 | 6.4 | 0 | 0 | 19 | 0 |
| `873f100e` | 1,000 | site cut, slow disk | 67 | 8.9 | 23.8 | 0 | 2,751 | 91 | 0 |
| `873f100e` | 1,000 | 1 machine loses power, later 2 | 60 | 2.9 | 11.8 | 0 | 0 | 37 | 0 |
| `873f100e` | 1,000 | a machine returns with empty disks | 61 | 1.6 | 4.7 | 0 | 0 | 1 | 0 |
| `873f100e` | 1,000 | `rosters` | 73 | 5.2 | 68.5 | 7,413 | 1,021 | 734 | 173 |
| `873f100e` | 1,000 | `rosters`, 168 cores | 57 | 1.5 | 2.5 | 0 | 0 | 1 | 0 |
| `873f100e` | 1,000 | one epoch of five minutes | 62 | 1.7 | 6.3 | 0 | 0 | 11 | 0 |
| `a058c80f` | 1,000 | `rosters` | 69 | 1.7 | 8.6 | 0 | 0 | 1 | 0 |
| `33003f47` | 1,000 | `siege` | 52 | 1.4 | 2.2 | 0 | 0 | 0 | 0 |
| `33003f47` | 1,000 | `peak` | 58 | 1.5 | 3.7 | 0 | 0 | 0 | 0 |
| `33003f47` | 1,000 | site cut, slow disk | 64 | 15.6 | 87.1 | 6,730 | 263 | 667 | 135 |
| `33003f47` | 1,000 | 1 machine loses power, later 2 | 57 | 3.8 | 17.3 | 7 | 0 | 20 | 7 |
| `33003f47` | 1,000 | `rosters` | 67 | 2.8 | 47.5 | 3,340 | 0 | 60 | 0 |
| `859a9c62`¶ | 1,000 | site cut; recounts give way | 68 | 18.1 | 94.7 | 8,144 | 55 | 177 | 213 |
| `859a9c62`¶ | 1,000 | site cut; a jury's word holds no mail | 70 | 72.1 | 103.1 | 12,496 | 0 | 661 | 5,648 |
| `859a9c62`¶ | 1,000 | site cut; both | 66 | 5.0 | 18.4 | 0 | 543 | 667 | 0 |
| `a1520154` | 1,000 | site cut | 66 | 7.3 | 19.1 | 189 | 1,468 | 130 | 0 |
| `a1520154` | 1,000 | `rosters` | 70 | 1.8 | 13.0 | 0 | 18 | 156 | 0 |
| `28df45c9` | 10,000 | `siege`, 1,936 cores | 68 | 4.9 | 10.3 | 0 | 4 | 233 | 0 |

† With the change to sums, below. ‡ With `7b2794ac` and `3314e666`. § With `dcb0ace8` and `e6aa80c5`. The runs of `69377713` had one later fix to receipts, and those of `b2f76bb7` logged each ballot.
¶ With the named changes, and a first bound on fetching missed listings. The run of `a058c80f` was of that commit before a rebase.

The fourth cluster's run is not in the table. We stopped it after 820 s, as its disks were nearly full. It had broken `listed` and `stale`.
Nor are two runs of `rosters` at `69377713`. In both nearly all peers were stale for over a minute, and we did not fetch all their histories.

## What they showed

**The median machine says little.** Other tenants took up to half of a machine's time, so with a median under 60% some were near 90%. Their peers fell to three or four ticks a second, and had gaps again and again.
One machine of 14 has 7% of the honest peers, which is enough to break promise 1. We showed that by accident: two checkers were left running on one, at a low priority, in the run marked as starved. One ran on through the next two.

**Recounts failed first.** In the first run jurors dropped 556,000, members sent them again, and a juror received 174 kB/s of them. The rewritten jury passed the same trace, but the whole node had also become a fifth cheaper.

**Five-minute epochs had two faults of their own.** From 200 s on a juror received up to 330 kB/s of recounts, since voters dropped overdue ones and asked for them again (mended in `b5e2600d`).
And announcements grew from 12 to 55 kB/s, since one differing checksum had a whole epoch announced (`0e061bd4`, which no such run has had).
The second run kept its full pace for 580 s. It then made 600 peers stale for too long, we think because a trace squeezes every open ramp into its end.

**Two hops cost nearly twice as much.** From 1,000 peers to 5,000, updates go from 5 to 10 a second, carriers verify proofs (0.46% of a core), and receipts go from 12 to 39 kB/s.
We considered carrying proofs unchecked. At three hops liars would then have thousands of lanes on which to send each juror forgeries, so we left it.

**A machine that restarts is full for 20 s or more.** Its 71 peers replay, link and catch up together. We traced six of the items that were never listed after a loss of power.
Each time a restarted holder took its mail 9 to 20 s after it was back or was offered it, so that the new stamp was two epochs after the first holder's.

**A site's return tips the network over, and it stays so while mail flows.** That is open, as L130. For 7 to 11 s after the heal the jury lists next to nothing. Then the machines stay 90% busy, the whole jury and the stand-by work, and the pace holds large relays back.
Making recounts wait cut their bytes by three fifths, and saved no item. The run in which proofs are also only offered again lost half as many. The four cuts began 24 to 39 s into the trace, so those runs are not exact pairs.

**So does a roster change,** from when the next version's links come up. Links then go silent and are dialled again, and nothing new was listed for 96 s. We did not trace it, and cannot rule out the tunnels.

## What the last four clusters showed

**A cut no longer loses items, but the network is slow for a minute after it.** At `69377713` a working juror then received 517 kB/s of recounts. Making those wait gave 183 late counts at `b2f76bb7`.
At `873f100e` 2,751 were late. We guess that recounts, held to the planned rate, never work off a backlog; but that cut also fell at an epoch's start.

**The jury can stall on machines with room.** At `69377713`, `peak` had a p99 of 27 s at a tempo of one. No simulation showed it. Several faults in choosing the lead and in widening fitted, and it has not come back since they were mended.

**Slow echoes multiplied frames.** At `8044092e` a peer's frames went from 150 to 380 a second while its bytes fell by two fifths, and most links went silent. We counted frames by their cause, and allowed a full link one in 750 ms.
That held them at 250 and kept the links up, but the machines were still full. `95af1d3e` mended the cause. The run of 5,000 on 840 cores came before it, so we do not know whether those would now do.

**A roster change [needs about two thirds more CPU](roster-change.md).** On 112 cores the second change still overloads the network. On 168, p99 was as in calm.

**Other tenants took up to 58% of a machine's time,** and the tunnels about 1.2 of its 8 cores. Some machines were at the slowest tempo in calm. All the networks of one cluster ran at once, and may have shared hosts.

**The checker has a machine of its own,** which copies the histories, so the others can go first. It takes 10 to 17 s for 1,000 peers, and up to two minutes for 5,000. We did not make it quicker.
"Empty disks" was a loss of power with the folders then deleted. 10,000 were not tried, as 5,000 had not met their target, and `peak` was not repeated at 5,000. These four clusters took 400 core-hours.
Four of the 5,000 had gaps throughout. That fits a fault of the lab's liars, which `53608d6f` mended afterwards.

## What the last five clusters showed

**Roster changes no longer lose items.** Three runs had a p99 of 8.6, 47 and 13 s. In the worst, one machine stayed 98% busy for 80 s, and its 7% of the peers broke `listed` while the rest listed in 2 s.

**A cut needed two changes, and each alone lost items.** With only recounts giving way, the pace stayed at 5 to 30 for most of a minute. With only mail freed, the jury stalled for 40 s.
All peers then took 9% of a core outside their ticks, we think in asking each other for missed listings; `ed2d8b3d` gave that a budget. These are single runs, and the one with both changes had the quickest machines.
From the thirteenth cluster on no disk was slowed, so those cuts are easier than the earlier ones, and the finished node has not met a slow disk here.

**A loss of power lost seven items.** Each had four holders, one of them on a restarted machine that refused posts for 16 s. We did not play it again after the last fixes.

### 10,000 peers

We timed each machine's cores for 4 s, and left out the 13 slowest of 255. Among 70 machines that timing had foretold busyness only with a correlation of 0.5. Packets had 9,000 bytes, as a tunnel's one thread had been 81% busy at 1,500.

We expected machines 57% busy, and were wrong: an ordinary peer took 7.9% of a core, against 5.2% at 5,000. It had 375 frames and 8 updates a second where it had had 285 and 4, and the cores were slower.
Of 1,936 cores honest peers took 529, liars 126, the lab 49, and tunnels, the kernel and other tenants 618. The median peer kept a tempo of one and the full pace throughout.

| machines, by how busy from 20 to 60 s | how many | taken by other tenants (%) | an ordinary peer's ticks a second | peers seen stale, in four looks |
|---|--:|--:|--:|--:|
| under 60% | 37 | 1 | 19.9 | 0 |
| 60 to 70% | 77 | 6 | 19.6 | 4 |
| 70 to 80% | 74 | 10 | 17.2 | 13 |
| 80 to 85% | 34 | 18 | 11.3 | 32 |
| over 85% | 20 | 27 | 5.9 | 308 |

So staleness followed the machines. The four late counts did not: each stood at 31 for 42 holders, at up to 98% of the peers, and jurors dropped 47,500 recounts unverified.
`siege` lists 221 items a second at this size, where the roster plans for 167. We guess that recounts, held to the planned rate, fell behind.

We played `peak` on the same machines before `siege` had been judged. The median one was up to 77% busy, and the tempo reached 1.5. At 50 s, 6,045 peers said that a jury was not at work.
**That run has no verdict:** the checker had not finished it after 15 minutes of eight cores.

Every first proof is over 2 KiB at this size, and so is offered first. In the slice, with 280 campaigns a second, a limit of 3 KiB took p99 from 3.6 s to 3.2, and the proposer's sending from 5.6 to 8.2 MB/s. We left it.
Checking `siege` took five minutes and 18 GiB. Starting the cluster took 99 core-hours, and each run about 110. These five clusters took about 475.

## What did not work

- **Reproducing these in the simulator.** With `--sites`, 70 to 126 peers and up to two fifths of the honest ones slow, recounts did not multiply. A cut among 108 peers left 316 items late, but the jury recovered in seconds.
- **Leaving sums unanswered after any start,** and not only on an empty disk: the commit "Leave sums unanswered while mates bring what any start has missed", since reverted.
  With 8 of 100 peers down for 10 s, the mean peer received 141.6 kB/s, against 141.5 without.
- **`junk` in the slice of 400,000.** It passed 12 GiB, and we ended it after 25 minutes.
- **The checker** takes about eight minutes of eight cores for `peak` at 5,000, and about one for `siege`.

## Starved, at two and three hops

`TestStarvingALargeShapeMultipliesNothing` gives 88 peers a third of their CPU for the second epoch. At `9703fb2c`, with stamps and two hops, they received 69, 26, 64, 161 and 75 MB in five epochs.
Claims and three hops had the same shape. So nothing multiplies. But next to nothing was listed meanwhile, and held mail left over an epoch after the relief.
