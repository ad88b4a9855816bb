# What grows with the network

**From 1,000 peers to 10,000 an ordinary node's CPU grows 1.36 times, where the aim was at most 1.5. By our estimate 10,000 will still not fit 800 borrowed cores, nor 1,000 fit 64.** At 400,000 the slice gives 3.2% of a core and 154 kB/s, where the aims are 2% and 100.

## The problem

3,000 nodes with claims [collapsed on 640 cores](where-the-time-goes.md#the-second-table), and nobody had a profile. The slice had been off by two to three times. Borrowed machines are dear, so we wanted both answered on one.

## Shapes

A juror verifies about every campaign's reports once, so its load is the network's campaign mail, divided by the juries. An ordinary node's follows from its own mail, the hops, the committee's size and the listings.
A few hundred nodes cannot have both at once: the campaigns of 10,000 would be five times their mail. So `--like` has two roles, and each keeps one load true.

All runs are 420 nodes on 32 EPYC cores, under `siege` with seed 5801, one run each. They had no audit, and were stopped 8 s into the watch. The host withheld 47 to 512 core-seconds in the first round, and 1 to 129 in the second.

| shape | commit | ordinary (%) | juror (%) | updates/s | score p50, p99 (s) | busy (%) | violations |
|---|---|--:|--:|--:|--:|--:|---|
| 1,000, stamps | `982a2103` | 3.85 | 9.3 | 2.9 | 1.39, 2.23 | 76 | none |
| | `697ec2bc` | 4.31 | 9.7 | 4.1 | 1.03, 1.60 | 60 | none |
| 10,000, stamps | `982a2103` | 5.47 | 7.6 | 7.4 | 1.87, 3.34 | 79 | none |
| | `697ec2bc` | 5.84 | 8.8 | 10.0 | 1.10, 1.98 | 70 | none |
| 10,000 as a juror, stamps | `982a2103` | 5.38 | 12.2 | 2.5 | 2.46, 4.53 | 82 | 5 `stale` |
| 1,000, `init` | `982a2103` | 4.47 | 7.0 | 2.2 | 1.42, 2.32 | 85 | 441 late, 55 `count`, 280 `stale`; the host withheld 512 s |
| 3,000 as a juror, `init` | `982a2103` | 7.56 | 14.1 | 1.3 | 22, 45 | 95 | all 414 late, 278 `stale` |
| | `697ec2bc` | 6.69 | 10.4 | 1.9 | 6.2, 11 | 91 | all 427 late, 279 `stale` |
| 400,000, with a `need` of 2 and four juries | `982a2103` | 6.62 | 8.3 | 25 | 1.78, 21 | 81 | 88 late, 345 `count`, 21 `stale` |

The second round costs more than the first since its machine had room, and so its nodes kept a quicker tempo. The ratios are 1.42 and 1.36. Both flatter a little: 15 committees have fewer paths of two hops than 357 do.
The shape of 400,000 is too far from the truth to use. Its juries have one committee each, and its 480 listings a second are three times the plan. We did not trace its 25 updates a second.

### Why 3,000 collapsed

Above 1,024 peers claims are drawn, and a draw takes 150 µs to check where a signature takes 15. A juror among 3,000 has about 3,100 reports a second, which by arithmetic is half of a core.
The profile agreed. Of a juror's 15.1% of a core, 7.3 went on verifying proofs and 2.4 on verifying reports, and that was all that the full machine gave it. An ordinary node spent 2.5% on verifying, against 0.6 among 1,000.

Draws are now checked only where a count rests on them. Verifying proofs fell to 2.1%, and an ordinary node's verifying to 1.05. **The shape still fails,** with the machine 91% busy. It has a seventh of the committees for half of the campaigns, so we cannot tell from it whether 3,000 would hold.
From about 35,000 peers on, reports are sampled and every draw counts. A juror among 400,000 would then need over 80% of a core for first proofs alone (arithmetic). Nothing here mends that.

### What grows, from 1,000 to 10,000

These are hundredths of a per cent at an ordinary node, in the second round.

| | 1,000 | 10,000 | why |
|---|--:|--:|---|
| counting and shelves | 154 | 184 | each report takes 28 paths and two hops, where it took 21 and one |
| certificates | 61 | 97 | three juries |
| proofs | 30 | 49 | twice the listings, and carrying |
| frames, polling and waking | 72 | 79 | the links are as many |
| the lab's questions | 27 | 35 | more updates to read |

Nothing that is kept for each member showed in the profiles of the slice, which has the whole roster. A real node with the roster of 10,000, and no links, takes 40 MiB.

## What each change gained

| change | before | after | measured by |
|---|--:|--:|---|
| Each hop of a path has a later slot than the last. All had the same, so a report just missed its second | p99 3.01, 2.94 s; p50 1.72, 1.72 | 2.61, 2.50; 1.67, 1.70 | 144 simulated peers in three sites, two seeds. Under half of their paths have two hops |
| A quiet first proof goes unasked up to 8 KiB. Among 10,000 all were over 2 KiB, and so were offered first | from a proof, p50 2.1 s, p99 3.4; 1.6 certificates a second | 1.6, 2.4; 1.35 | a thin slice of 10,000, one seed, with a limit of 4 KiB |
| Three juries beat every 0.8 s, and not every 1.2 | see below | | the same slice |

| beat (s) | proofs offered: p50, p99 | a jury's certificates a second | proofs sent unasked | certificates |
|--:|--:|--:|--:|--:|
| 1.2 | 2.1, 3.4 | 1.6 | 1.6, 2.4 | 1.35 |
| 0.7 | 1.9, 2.5 | 2.1 | 1.4, 2.2 | 1.8 |
| 0.4 | 1.7, 2.1 | 3.1 | 1.3, 2.3 | 2.9 |

We had believed that three juries with thrice the beat make no more updates than one. They made twice as many: the lead gets some proofs a little late, misses its beat, and a later rank then proposes them.
The shorter beat costs every node about 1.4 more certificates a second, or 0.2% of a core.

Two ideas were not built. Reports could take only 12 of the 28 paths, but the other members would then want them by name, and we reckon the gain at 0.3% of a core. A twin could share its home's first hops, which saves a quarter of the carrying, and makes their paths fail together.

## The slice

Its loaded peers had only single reports. They proved nothing, carried no other jury's proofs, and met no flood of claims. Now they have all three, and stand-ins keep to the slots.

The price list charges nothing for the core's own logic, and gave 2.3% where real nodes took 3.2. New prices would have moved every simulation of overload, and would go out of date with each change.
So the slice times the core's ticks by the thread's CPU clock, and reports that beside the priced figure. Nothing in a run depends on it, and we fitted no constant to a real run.
[The manual](../docs/scale.md#what-is-real-and-what-is-modelled) has the comparison: an ordinary node is 9% and 5% too high, and a juror 21% and **34%** too low, where the aim was a third. We guess that the juror's gap is the price of a signature, which is that of a warm machine.
The real runs were stopped too soon to time an item. The slices of 1,000 and 10,000 gave an ordinary peer 3.8 and 5.2%, before the three changes above, where the real shapes took 3.85 and 5.47.

With whole juries, slices of 10,000, and of 3,000 with claims, took 21 and 12 GB, and we ended both after twelve minutes. So no slice here has a whole jury above 1,000 peers, and none covers two epochs.

**`TestASliceListsDrawnClaims` had been put down to eager proofs, wrongly.** Its committees of 9 leave one pair in seven with no honest path over three hops. In the failing run the twin had every report, and stand-ins proved nothing that they kept.
With that mended the next draw had an item that no keeper could gather, as one in twelve is there. Such an item is now drawn again. A stand-in twin proves only what cannot reach the home, or it would cover for the provers that run.

**The test then failed again, and is not mended.** One of an item's ten holders had no honest path to the home or the twin, as is so for 18% of the items there. Its Asks went through the choices 6 s apart, and a spare brought the report home.
The item was certified after 27 s. Promise 1 allows ten minutes, but the test's watch ended about 3 s before the lease did. It passes now only because a later change drew other holders, and any change to the core can fail it again.
A holder could ask its spares sooner, or the test could be replaced by one with committees of 15. We tried neither.

## `tallylab time`

It put every entry of every list through two maps on one core, and judged the whole run first. It now reads each peer's records side by side, and works out only the times.
Made-up histories of 3,000 peers, with as many entries as the real run had and a copy of its stopwatches, take 24 s and 41 core-seconds on a busy machine. They lack the lists of certified items, which are half as much again.

## What the large runs will cost

`contrib/bench/machines.py` has them. These are estimates. On borrowed machines a node has cost about 1.7 times what it does here, and the tunnels and kernels 3.6 to 4.5% of a core for each node.
The base is the last runs of 1,000, which kept 110 cores busy with the settings of `init` and 91 with stamps. We take 15% off for what has been saved since, which no borrowed machine has confirmed, and multiply by 1.4 for 10,000.

| run | cores busy | cores to take, at two thirds busy | the aim | minutes | core-hours, without the start |
|---|--:|--:|--:|--:|--:|
| `failures`: 1,000, `init` | 95 in calm | 168, in 21 machines, which leaves room for the roster changes | 64 | 6 | 17 |
| `large`: 10,000, stamps | 1,080 | 1,632, in 204 machines | 800 | 3 | 80 |
| `large-outage` | the same | the same | 800 | 3 | 80 |

800 cores should hold about 5,000 nodes. Nearly two fifths of the busy cores are the tunnels', so a cheaper node alone cannot reach the aim.

The rehearsal has nine namespaces and 36 nodes. This kernel cannot delay packets, so its sites have no distance. `failures` ran to its end on three cores that other work was using, and broke one promise: a node of the wiped machine was stale for 6.7 s of a minute, where 5 are allowed. Its p99 to score was 5.2 s.
That was before the hand-over was paced. `large` and `large-outage` were not rehearsed; one machine's share of 10,000 was started alone.
All figures here are also from before the savings in the counting plane that end with `ee67bade`.
