# A slice of 400,000 peers

Nobody had run the second protocol with three hops, eight juries and a fifth of the holders reporting. The whole simulator takes 14 s for
each second of 1,000 peers, so it could not. [docs/scale.md](../docs/scale.md) has the results. All figures here are simulated, unless they say arithmetic.

## What to run

| option | |
|---|---|
| a second simulator, as for the first protocol | It was 3,000 lines, had no limits on CPU or bandwidth, and drifted from the first. |
| every neighbour of the slice as a light process | 640 peers have about 40,000 other neighbours. Their ticks alone would be 800,000 events a second (arithmetic). |
| **one model for all other peers, inside the simulator** | Chosen. Peers that run keep the simulator's links, limits, prices, disks and liars. |

It came to 1,200 lines, where we had hoped for 800. It is slow, at 7 to 20 s for a simulated second, because 320 jurors each check 4,000 reports a second.
So runs cover under a minute of a five-minute epoch, and have few items.

Two mistakes of ours:
- The first audit of promise 3 took the median of a committee's tallies. It failed at 1,000 peers, at a committee where 13 of 22 members lie and so
  choose the median. It now asks what the lab's checker asks: every saved report is among the tally's holders, no honest member counts too many, and the median is right unless liars gave half of it.
- Peers that run but get no mail sent no reports, so at 1,000 peers a third of the load was missing.

## Junk stopped the jury

Under `junk` at 400,000, a juror is sent 550 proofs of 16 kB a second, can verify 90, and has room for 129 to wait. Junk and mail have the same price at first, and among
equal prices the oldest went first and was dropped first. So each juror verified a different eighth. A proposal named some 130 proofs that most voters had
dropped, they could not fetch them in a ballot's life, and one missing entry sinks a proposal. Later ranks then added their own.

We had expected trouble from the ration and from `params.TickReports`. Neither was the cause: the jury verified enough, but not the same.

The fix has two parts, which we tried only together. Among equal prices the lowest name goes first, and is dropped last, so jurors choose alike.
A proof that a proposal demands is kept though the queue is full.

| `junk` at 400,000, with 80 jurors | before | after |
|---|--:|--:|
| real items listed | 8 of 242, after 30 s | 185 of 263, after 42 s |
| cases that wait at the proposer | 735 after 8 s, and 2,311 after 30 s | 158 after 9 s, in a trial of the same rule |

So the jury works, but the target of 20 s is **missed**: the median from a proof is 8.2 s, and three items in ten are not listed by the end. We have not traced those. Jurors' links are
full, and inboxes and carriers drop proofs without regard to price, which is the first thing to look at.

`tallylab soak --seeds 100` passes with it. Liars can grind names, and so win the ties, until their holders' levels make junk an eighth dearer. We have not played that.

## Still open

- **Nothing bounds a juror's cases.** While proposals sank, they grew by 2.3 MB a second.
- **Junk fills a juror's link.** Only offering holders' names on the last hop, before the proof, would cut the bytes.
- **Provers hardly ration retries there.** A committee sees 0.44 junk items a second, which adds 0.2 to a liar's level with each try. So about 20 tries pass (arithmetic).
- **A flood aimed at one committee holds up its items.** Neither of two was listed in 35 s. A member's queues are fair to links and seats, and liars from all over the network are on every link. So
  junk takes the member's allowances for shares and batches, and no member gathers enough reports. Pricing reports by their holders, as proofs are, is the next thing to try.
- **A proposer sends 2 to 3 MB/s at every size.** It sends each juror both the proposal and the update, which has the same entries.
- **Recounts are about half of a juror's bytes.**

## The results of protocol 2, and how the slice was modelled

Times are in seconds: p50, p99, and (the number of items). With so few items the p99 is the slowest. An unlisted item counts with its age at the end.
Costs are kB/s received, and % of a core.

| workload | peers | time to flag | at the target | from a proof | ordinary peer | target's member | juror | proposer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `siege` | 1,000 | 1.9, 2.4 (12) | 2, 2.1 (4) | 1.4, 2.3 (4,032) | 128, 3 | 155, 3.1 | 488, 9.7 | 485, 11.8 |
| `siege` | 10,000 | 1.8, 2.1 (16) | 2.2, 2.3 (3) | 1.6, 2.4 (1,026) | 205, 4.3 | 169, 4 | 768, 15.9 | 806, 17.9 |
| `siege` | 100,000 | 2.7, 3 (6) | 3.1, 3.1 (2) | 2.2, 3 (364) | 162, 3.8 | 157, 3.8 | 1,282, 22.1 | 1,212, 23.6 |
| `siege` | 400,000 | 3.4, 4.1 (6) | 3.8, 3.8 (2) | 2.8, 4.4 (244) | 98, 3.3 | 119, 3.5 | 1,112, 20.2 | 1,150, 21.5 |
| `failures` | 1,000 | 1.6, 18.6 (15) | 1.6, 2.3 (4) | 1.2, 2.2 (3,002) | 395, 5.7 | 175, 4.7 | 719, 11.7 | 753, 14.9 |
| `failures` | 10,000 | 1.7, 7.4 (7) | 1.8, 2.3 (3) | 1.6, 2.1 (635) | 424, 6 | 239, 5.2 | 1,254, 17.6 | 1,364, 21.1 |
| `failures` | 400,000 | 3.3, 8.1 (7) | 3.5, 4.1 (3) | 2.4, 3.6 (244) | 199, 4.8 | 360, 6.5 | 1,292, 22.2 | 1,305, 25.6 |
| `junk` | 400,000 | 27.9, 29.1 (4) | 25.2, 25.2 (2) | 5.1, 35.3 (253, 14 unlisted) | 223, 6.2 | 252, 6.5 | 6,355, 49.5 | 7,083, 50.9 |
| `junk-aimed` | 400,000 | 3.6, 3.6 (2) | 6.9, 6.9 (2) | 2.2, 3.8 (261) | 102, 3.4 | 4,470, 35.6 | 1,171, 22.2 | 1,034, 22.6 |

- *Time to flag* runs from when 0.5% of honest peers hold an item until 95% of the honest members of two committees list it. These items have just that many holders, and all liars bury them.
- The *target* is the committee that the hot item and the aimed flood go to.
- *From a proof* is for the many items that stand-ins prove, and starts when they do.
- The *proposer* is the jury's first honest rank. It sends 2 to 3 MB/s in `siege`.

| workload | |
|---|---|
| `siege` | 14 fingerprints a second for each peer, and 167 campaigns a second. Liars bury half the campaigns, and each that runs fabricates 10,000 items an epoch |
| `failures` | `siege` and 13 more attacks. At one moment half the network gets a hot item, and 5% of all peers go down for 10 s. One peer is cut off for 10 s |
| `junk` | `siege`, and each liar really receives 33 items a second that only liars hold. Juries have 80 members, to save memory: a juror is sent no less |
| `junk-aimed` | `siege`, and all that junk belongs to the target. Each report takes one path. Juries have 80 members |

[results/scale.jsonl](../docs/results/scale.jsonl) has the runs, with bytes by kind of message. Each is one seed.
They are shorter than those of `make scale`, which has more sizes too: `--for` was 17 to 29 s, and `--homes` 1 to 6. They are of several commits: only `siege` and `junk` at 400,000 have
offers, which add about 0.3 s wherever first proofs are long. Each `failures` run has one item as `miscounted`, since the audit of that time [counted liars who had buried it](bugs/a-slices-count-looked-wrong.md).

### What is real, and what is modelled

**Real:** the roster, layout and sizes. About 600 peers run the node's core or the lab's liar, on the simulator's links and disks, each with one core and 100 Mbit/s.
They are one whole jury, the target, an ordinary committee, one on the way to the jury, and a few homes. Round trips take 100 ms on average, and 1% of frames are lost.
CPU is charged from [a list of prices](limits.md), and signatures are hashes. Memory is not measured.

**Modelled:** every other peer is a *stand-in*.

- Stand-ins keep heartbeats, and carry messages hop by hop, with a node's delays and its budget for each class of message. Those that lie drop updates and buried items, and forge nothing.
- They make the whole network's reports, with retries, fallbacks, probes, detours and receipts. They send nothing to twins, and make no rounds. A fallback's member only passes a report home. Detours that merely pass a running committee are mostly left out, which flatters its bytes. All relays are of one size. Only three committees get this load: the ordinary one, the target and the proposer's.
- They send the jury its share of proofs and recounts, with sizes by Zipf's law, and retry as provers do.
- Each other jury makes an update as long as each of the real jury's. Updates are pushed along their paths, and a second later every honest stand-in offers them.
- A stand-in keeps 256 KiB waiting on a link, where a node keeps 8 MiB. That flatters a jury under junk.

**Audited:** promise 2 at every honest peer that runs; promise 3 by asking for each audited item's tally at the end; promise 4 on every tick. A run fails if one is broken.
Epochs last five minutes, but a run covers less than one minute of the first. `--overtime` lets it go on until every popular item is listed with the right count. Otherwise promise 1's deadline never comes, lists are short, the jury's ration has its burst in hand, and honest holders start quiet.

### Calibration

`siege` at 1,000 peers without delays, beside the whole simulator on the same code:

| | whole | slice | |
|---|--:|--:|--:|
| an ordinary peer: kB/s | 150 | 118 | -21% |
| % of a core | 3.3 | 2.9 | -13% |
| a juror: kB/s | 376 | 453 | +20% |
| % of a core | 7.6 | 9.1 | +20% |
| the busiest peer, and the proposer: % of a core | 11.0 | 11.6 | +6% |
| time to flag, p50 and p99 | 0.64, 1.0 s | 0.8, 1.2 s from a proof | |

    bin/tallylab trace siege --nodes 1000 --epoch 30s --epochs 1 | bin/tallylab sim - --calm --cores 1 --mbit 100
    bin/tallylab scale siege --nodes 1000 --calm --for 11s --homes 2

The whole run's costs are from its history, between 10 and 29 s: the 40th percentile of honest peers for an ordinary one, and the 92nd for a juror.
The slice has not been compared with real processes, nor with anything above 1,000 peers.

## Protocol 3 at 400,000, with junk, failures and drawn claims

Each run is one seed, with `--for 12s --homes 3`. Times and costs are written as above.

| commit | workload | time to flag | from a proof | ordinary peer | juror | proposer |
|---|---|--:|--:|--:|--:|--:|
| `71273d88` | `siege` | 2.9, 3.1 (3) | 2.5, 3.4 (137) | 120, 2.6 | 1,063, 18.4 | 1,125, 20.7 |
| `71273d88` | `siege`, claims, 80 jurors | 3.8, 4.1 (4) | 3.2, 18.1 (144) | 158, 3.4 | 1,838, 83 | 2,070, 92.8 |
| `2224a601` | `failures` | 2.4, 3.7 (3) | 2.6, 3.7 (145) | 163, 3.2 | 1,284, 19 | 1,529, 25.7 |
| `5c2b403c` | `junk`, 80 jurors | 25.3, 26.9 (3, 2 unlisted) | 15.4, 28.1 (140, 2 unlisted) | 214, 3.4 | 6,339, 43.8 | 10,749, 52.2 |

- **Junk still misses 20 s.** A juror is sent 4.7 MB/s of proofs, and dropped 7,700 unverified. The proposer's line is nearly full. Requesting only what can be verified is the next thing to try. With 360 jurors the run passed 23 GiB in its first ten seconds, and we ended it.
- **Drawn claims fill a juror's core,** as each draw costs ten batched signatures. So the slowest proofs wait.
- **One count was out at the end of `failures`,** long before its deadline. With 80 jurors, one home and 40 s of overtime, none was.
- Stand-ins take their draws from a stock of 32,768, which the slice's backend accepts for any key. Finding the holders whose true tickets are low would take a draw for every delivery.
