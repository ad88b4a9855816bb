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
had neither fallbacks nor detours. They now have both. Its own seed passes, unchanged. Of seeds 1 to 6, one leaves an item unlisted and two lose saved reports of the hot item, which we take to be these odds at so small a committee, and have not traced.

## What it does not mend

The soak has its committees of 9 again. Of its first 40,000 seeds, 23 have a holder with no honest path. In one, 6360, **all nine members of a committee lie**, and it still fails:
no way leads to an honest member there. So `init` still refuses committees below the default.

Seed 43 also fails in those networks, with or without detours. Its roster asks for 36 links, twice its 18 liars, but the ring makes that only the mean.
Two peers have 34 and 35 neighbours, of which 18 lie, and stay stale.

A liar can flood the detours through its neighbours. They wait apart from those neighbours' own messages, but share a queue with other holders' detours through the same via.

With the small committees back, seed 43 failed for another reason. The ring was sized so that peers had `links` neighbours on average, and two with fewer had liars for most of them. It now reaches as far as the worst-off peer needs.
