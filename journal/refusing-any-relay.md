# Refusing any relay

**The problem.** [Refusing mail](one-queue-for-confirmed-mail.md) worked only with a relay that tries refused mail in order, and apart from new mail: [L132](bugs/refusals-kept-a-node-full.md).
The lab's own relay has one queue. It posts eight batches of 500 every 0.3 s, and puts what is refused at the back.

These were not built:

- **Confirm everything, and send new mail first.** Nodes would deny confirmed campaigns, or be stale for as long as the backlog lasts.
- **An error for each observation, in a 200.** Clients take those for final.
- **Hold calls until there is room.** Eight batches are 100 s of a slow node's work, and stamps expire meanwhile.

The rest were simulated, each on top of the one before. "Five times" is the listings of `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity`, which needs 1,228. "Thin" is the slowest listing on thin lines, an epoch after five times their capacity, which may take 7 s.

| change | five times | thin | ten times |
|---|--:|--:|---|
| Read every batch, count its light new mail, and keep a refusal back for 1 s | 887 | 24 s | lapsed counts were listed again |
| Let only new mail pass the backlog. Take refused mail in order, an oversized batch in parts, and arrears first. Confirm 1½ epochs' worth | 965 | 3.2 s | one count late at one node |
| Keep a refusal back for up to 4 s while new mail is heavy. Believe the pace less while refusing | 1,084 | 3.4 s | kept, with a p99 of 15 s |
| Price a first refusal like a later one, at 4 µs and not 55 | 1,630 | | 13 s |
| Price them at 5 µs. Confirm a batch once its rest fits beside the light mail | 1,391 | 3.1 s | 8 s |

So the price matters most. Each of those nodes has a fortieth of a core, and 200 first refusals a second at 55 µs took 44% of that.
`BenchmarkARefusedObservation` gives 2.8 to 3.2 µs for all that the handler does but look the item up. Decoding alone took 6.2 µs before it was done in one pass.

**A wrong guess.** We first counted every oversized batch to its end before confirming it. With a new stamp at each try, nearly all was then reported twice, and 2,592 of 45,000 deliveries were never accepted.

## With the lease

[The lease](../docs/heads.md#the-lease) then took 5 to 8 s from every deadline. These rules followed, each for the scene that failed without it. The scenes pull against each other, and small changes moved them by a fifth.

| rule | scene |
|---|---|
| Always take refused mail in order, and keep a hasty relay's answer back for at least 0.5 s | Five large relays confirmed 4,700 to 6,000 campaigns together, and then over 7,000 |
| A node whose own pace dipped takes all that fits, for one epoch | Only 18,631 of a burst's 32,000 items were confirmed together, and then all |
| While light mail passes, take no backlog once counts have waited 0.45 of an epoch | Ten times had a p99 of 21 s with a whole epoch, 16 to 21 with two thirds, and then 14. It may take 20 |
| Where only lines are full, let counts wait 4 s longer | 26 listings were late after a split on thin lines, and then none |

Letting every node wait those 4 s longer, and catch up at any pace, broke four scenes. **The margins are thin:** five times lists about 1,300, and needs 1,228.
