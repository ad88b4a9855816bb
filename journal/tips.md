# Tips: a quick way to the first listing

## How we knew

With the jury in place, 600 nodes and no liars, the time to flag was 2.8 s at the median and 4.7 s at
p99 (`632f8f7`), with nothing to spare for liars. By its timers, most of that is the durable path,
which is slow on purpose: a report waits for company on each hop, and then for its bundle. And if the one
lane that it takes ends at a liar, the holder learns so from a timeout of 9 s.

There is a second cause. At each boundary every held item moves to a new committee, and holders
spread those reports over a third of the epoch. A campaign that straddles the boundary waits for them.

## Options

Costs are arithmetic, for each peer at 1,000.

| Option | Cost | Why not |
|---|---|---|
| Make the durable path quick: bundles every 250 ms, on 8 lanes | about 250 kB/s, and 15 ms/s for receipts | several times the budget, and the boundary remains |
| Send only a hash on every lane, and fetch evidence for items that rise | 19 kB/s | four more hops, each with its liars, on the very path that we are timing |
| **Send the report to a few spotters, who keep it in memory** | 29 kB/s, and 6 MB | |

The first design asks one path to be both durable and quick. Only the first T reports of an item
need to be quick, and they need not be durable, since the slow path is behind them. So no promise rests
on tips, and they can be dropped first under [overload](overload.md).

That freedom buys the rest. Spotters do not depend on the beacon, so there is no boundary. A spammer can know
them, and gains at most the slow path's few seconds. They need no log, no receipts and no catching up.

A tip's lane is the item's, not the holder's, so that an item's tips meet. Even so, all four reach one
honest spotter on only one lane in eight. Spotters therefore tell each other of an item once it has two, which four
fifths of the mail never does.

## How many spotters

A tip is lost if each lane has a liar at one of its two hops, and an item with exactly T holders needs all of them.

| Spotters | A tip is lost | Bytes |
|--:|--:|--:|
| 6 | 2.9% | 22 kB/s |
| 8 | 0.9% | 29 kB/s |
| 10 | 0.3% | 36 kB/s |

We began with 10, and went to 8 for the CPU. If liars bury half of the campaigns and a quarter of
those are marginal, 8 sends one item in 200 the slow way, which p99 does not see. If they buried all, it nearly would.

## Measured

In the simulator, at `6b437bb`, with `tip.New` returning nil for the runs without
(`tallylab trace siege --nodes 100 --epochs 3 --rate 7 --seed S | tallylab sim -`; no violations in any):

| Seed | Without: p50, p99 (s) | With tips |
|--:|--:|--:|
| 1 | 6.1, 19.6 | 2.3, 4.2 |
| 2 | 5.8, 19.7 | 2.3, 3.7 |
| 3 | 5.8, 17.6 | 2.4, 3.4 |

On real processes, at 1,000 peers with a third lying and ten spotters, tips were 14% of the bytes that a peer received.
We have no paired run on real processes. The last version without tips is `632f8f7`.
