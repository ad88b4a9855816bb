# When liars are on every path too

## The problem

[Probes](probes.md) took the same paths as reports. A path has one seat at both ends, so an honest member of the home was out of reach if the holder's mate in that seat lied.
Where that was so of all the honest members, and the liars were the majority, they signed for a report and lost it. The soak met this; [our first answer](long-soak-second.md#no-honest-path) only hid it.
Among 130 peers with the default sizes, seed 889 left 8 of 40 popular items unlisted.

## Options

The odds are arithmetic, from [odds.py](../docs/results/odds.py), for one report among 1,000 peers. Only the chosen option was built.

| option | odds | what else it costs |
|---|--:|---|
| As it was | 3.3e-6 | |
| Change seat inside the holder's committee, or inside the home | the same | The step between the two committees still needs both peers of one seat. |
| Send every report to a fallback too, whose members pass it home | not worked out | Twice the reports, batches and signatures. |
| Shift the seats between each pair of committees, so that a holder's neighbours link to all of a home's members | not worked out | It would make ways shorter than detours, but changes every link and push. |
| Probe each member that did not sign on one detour | 6.0e-8 | 30 more short messages a report |
| **The same, on two** | 3.8e-9 | 60 more |
| The same, on three | 6.7e-10 | 90 more. A home with no honest member is 4.7e-10 anyway. |

A *detour* goes from the holder to a neighbour in a third committee, and takes the member's path from there. With two, a roster that strands any holder is about as rare
as one whose jury is captured in its day: under 1.2e-4, against 7.8e-5.

Two things keep the cost down. If any signer is honest the report is safe, so detours go only to the other members, which is half of them.
And a probe now names an item in 16 bytes, where it took 34.

## Measured

Seeds 889 and 3878 now list all 40 items. Of the soak, seeds 26037 and 45815 pass, as do 50001 to 50100, and 22 of the 23 named below.

`siege` among 1,000 simulated peers, one epoch of trace 9011, once each. The later commit also has another change, to how junk waits.

| | kB/s received | CPU, by the list of prices | time to flag, p99 | violations |
|---|--:|--:|--:|---|
| before, `5cb41b9` | 125.3 | 2.27% | 3.44 s | none |
| with detours, `ab469ed` | 129.2 | 2.27% | 3.40 s | one peer was stale for 6 s; 35 of its 72 neighbours lie |

By arithmetic, detours add up to 19 kB/s at the planned mail. We have not found why the run shows less, and have not measured real processes.

## What failed

We first took only detours that enter the home from different committees. In a small network of three hops, a home may be adjacent to just one, and then there were none (soak seeds 38406 and 45815).
That is now a preference, and a via that is the member's neighbour skips the path.

The simulator's slice of 3,000 peers, with three hops and committees of 15, then showed the other half. A holder with no honest path to an *honest* home gets a fallback's receipt,
and the fallback passes the report home only in the seats that brought it. So a fallback's receipt now starts the probes too. That test had passed by luck: at `aa55c8b`, six of its first eight seeds leave an item unlisted, since its stand-in holders
had neither fallbacks nor detours. They now have both. Its own seed passes, unchanged. Some other seeds lose saved reports.

## Why the slice loses saved reports

We guessed that those holders were stranded, as the odds allow at so small a committee. That was the lesser cause. At `7ae588e` we logged every way that each lost report and its probes took,
with temporary changes to the simulator. The `failures` workload restarts 5% of the peers just as its hot item arrives, and has one honest member of that item's home cut off.

Every lost report had an honest holder, a home that liars hold, and a receipt that only liars had signed. The tally's question was not at fault: in seed 5 all five honest members answered, with one count, which was short by just those reports.
Either no way to an honest member was free of liars, or **each such way had a peer that was down or cut off just then. Probes go once,** so the report was still missing after that peer came back.

Liars hold 4% of committees of 25, and none of those that run in seeds 1 to 8. So we also made the committee with most liars the hot item's home. A run has about 1,050 saved reports.

| committees, hops, links | the hot item's home | seeds | runs that lose reports | lost: no honest way | lost: honest ways were out |
|---|---|---|--:|--:|--:|
| 15, 3, 16 (the test's) | as drawn | 2 to 8 | 1 (seed 5: 10 of 15 lie) | 12 | 21 |
| 25, 3, 16 | as drawn | 1 to 8 | 0 | 0 | 0 |
| 25, 3, 16 | the worst | 1 to 8 | 5 | 3 | 35 |
| 25, 3, default (which `init` allows) | the worst | 1, 2, 6, 8 | 4 | 1 | 18 |
| 25, 2, default (the default at 3,000 peers) | the worst | 1, 2, 6, 8 | 0 | 0 | 0 |

Three items went unlisted, two in the first row and one in the third. Each had no holder to spare, and had lost one report in the second manner.

The holders are stand-ins, but a real reporter also probes once, unless its own links change. It would probe again where the peer that was out is the first on a path, which is 2 of the 18.
It also sends straight to a member that is its neighbour, and picks its detours with more care, so it would lose somewhat fewer. We have not shown the loss with real holders.

As a trial, the stand-ins probed all paths and fresh detours again after 12 s. Seed 5 of the first row then lost 1 report where it had lost 33, and seed 2 of the third none where it had lost 16. Both listed every item.
The reporter does not do this: it would more than double the probes, and only helps with outages shorter than the wait. It is a [known break](../docs/promises.md#where-they-break).

## What it does not mend

The soak has its committees of 9 again. Of its first 40,000 seeds, 23 have a holder with no honest path. In one, 6360, **all nine members of a committee lie**, and it still fails:
no way leads to an honest member there. So `init` still refuses committees below the default.

Seed 43 also failed in those networks, with or without detours. Its roster asks for 36 links, twice its 18 liars, but the ring made that only the mean.
Two peers had 34 and 35 neighbours, of which 18 lie, and stayed stale. The ring now reaches as far as the worst-off peer needs.

A liar can flood the detours through its neighbours. They wait apart from those neighbours' own messages, but share a queue with other holders' detours through the same via.
