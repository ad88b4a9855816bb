# What a flood of claims may cost

Under claims a liar's made-up report is true. This entry is about the plane of streams: [its rules](../docs/protocol-counting.md#floods) and [its prover's](../docs/protocol-listing.md#fairness).

## The problem

Streams had a slow lane with a fixed budget, and a share for loud items. Yet `siege` with claims and a window listed nothing in time, and a member's heap grew to 1.1 GB (M210).
Profiles, and timelines of bytes by kind in the simulator, showed that most of a flood went round the budget:

| way round | what it allowed among 1,000 (arithmetic) |
|---|---|
| A holder's allowance is four times the plan, and all of it was there as an epoch began | 24,000 rows at each peer in two seconds, in every epoch |
| A link paid after it was served, and could owe 2,048 rows in each lane | 45,000 rows from lying links at the start |
| The budget had to let a large relay's mates carry all its mail, so it was never under 1,575 rows a second | nearly three times what a member keeps of honest mail. Among 15 it was 16,000 |
| A report that came whole for a second time was free | the line |
| Sealers had rations of their own | 1,300 rows a second; among 15, over 20,000 |
| A recount of 167 liars cost as much of the loud share as a listing of four, and at 33 fakes a second it was not loud at all | 5,500 signatures a second at every juror |
| Each keeper had the whole share, and they picked different items | several times the share |

## What cannot be had

**A relay with 30 times the mean mail sends 420 reports a second, and so can every liar.** We promise to save that relay's mail in a flood, and a test has twelve rivals send just under its rate, with no mail in common.
So in a small network the fixed share cannot be less than a third of the members at that rate. The lab's liars ask for receipts for a quarter of their fakes, so they reach that ceiling only at some thousands a second. Below it the cost still rises with the flood.
Among 1,000 that ceiling would be 6,000 rows a second at each member. There the sealers' ration is far lower, and the relay needs something that tells it from a flooder.

A liar at 33 a second is within its allowance, as many honest relays are. Its reports cost what theirs do: a third of the members at that rate add four fifths to the planned mail.
Nor can any rule stop a neighbour from sending bytes. Asks beyond the ration are dropped unverified, but they have crossed the line.

## What we chose

| change | what it did by itself |
|---|---|
| A lane waits while it owes, allowances grow through the epoch, a holder that is half over its allowance has none, and the budget is at most one relay's mail | Measured together. Among 15 simulated peers on slow cores, 3 of 23 items had been late, and none was. |
| A row that is only carried costs less, in place of a larger budget | among 1,000 a member keeps 340 slow rows a second, and not 1,575 (arithmetic) |
| A known report that comes whole is charged, and on a full line budget and seals fall further | On lines of 2 Mbit/s, 2 to 4 of 23 items had been late in two runs of five, each of another commit, and none was in the five runs since |
| Loud proofs are charged by their reports, whoever sent them. A recount is loud at four times the median, and the share is smaller in a large network | A juror among 500 had spent 4.7% of a core on judging under 33 fakes a second with the first half of this, and 3.2% with no flood. The whole was not measured by itself |
| A holder earns places in a sealer's ration by reports that quiet holders share | Among ten flooders at its own rate, a relay had 234 of 1,000 reports saved in time, and now has all. Among 300 real nodes at 500 fakes a second, the share of saved reports went from 0.95 to 0.98 (one run each) |
| In a flood, sealers' rations follow the planned mail, and a loud holder's Ask is not spot-checked before it is rationed | Ten times the flood had 3.6 times the signatures checked, and now has under twice |
| A full queue of junk starts no sweep of the index | not measured |
| No peer refuses mail for full machines while others flood | Among 15 slow peers, 57 of 97 items had been late, and none was |

The limits rise once more holders reach them than liars could be. So an honest overload, or the end of an outage, has the room that it had.

### Memory (M210)

Seven lying mates gave one member of 1,000 true claims for eleven minutes, under eight times the default plan. It stored 6.8 million, and its heap was 1,112 MiB.
Most were within the liars' allowances, and the rows of the three open shelves are in memory.

A third of the members' allowances now add at most 262,144 rows to a shelf, which leaves the default plan as it was. The member then stored 1.09 million, in 191 MiB.
Smaller rows alone would have left about 400 MiB (arithmetic).

### The liars

A liar cost as much as an honest node. Its links now share a flood's rows, it passes pages of names on unread, and on real processes it signs with one nonce, in 4.5 µs and not 41. Signing had been 1.1% of a core at 500 fakes a second.
Simulated runs of `siege` and `hostile` gave the same summaries before and after the second of those. Most of what is left is the liar's honest core, which it needs in order to give honest nodes the same traffic.

## What it costs now

These are real processes on 32 cores, under `siege` with claims, a window of an hour and the trust of `init`, for two epochs, with no audit. Each row is one run, of `contrib/bench/measure.py --kinds`.
Four networks of 48 ran at once, on eight cores each, and all their nodes are jurors. Before is 72dba1b5, and after is 92f9a106, which has other gains too. The host took more CPU from the runs before.

| nodes | fakes a second | | honest CPU (%) | kB/s in | kB/s shelved | junk listed | score, p50 and p99 (s) | late items | a liar's CPU (%) |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 48 | 0.05 | before | 3.8 | 111 | 56 | 3 | 0.9, 1.8 | 0 | 2.4 |
| | | after | 3.3 | 111 | 55 | 3 | 0.8, 1.4 | 0 | 1.6 |
| | 33 | before | 6.2 | 230 | 100 | 2,372 | 0.9, 1.5 | 0 | 4.3 |
| | | after | 5.6 | 234 | 100 | 2,389 | 0.9, 2.3 | 0 | 3.2 |
| | 500 | before | 15.3 | 933 | 356 | 9,666 | 2.4, 6.5 | 0 | 11.8 |
| | | after | 12.3 | 789 | 291 | 20,507 | 1.2, 4.8 | 0 | 6.4 |
| | 5,000 | before | 14.8 | 776 | 397 | 11,054 | 2.3, 5.8 | 0 | 14.9 |
| | | after | 13.5 | 978 | 472 | 11,480 | 1.6, 26.3 | **4 of 420** | 9.5 |
| 300 | 33 | after | 6.8 | 423 | 167 | 2,346 | 1.0, 1.8 | 0 | 4.0 |
| | 500 | after | 9.1 | 643 | 344 | 2,406 | 1.6, 19.4 | **2 of 1,746** | 5.6 |
| 600 | 33 | after | 4.8 | 383 | 181 | 2,383 | 2.1, 5.6 | 0 | 3.3 |
| 1,000 | 33 | after | 3.4 | 246 | 131 | 493 | 53, 74 | **all** | 1.9 |

**The line is nearly flat from 500 on, but among 48 it is flat at four times the cost of calm.** Part of that flatness is the tempo, which was 1.8 or 1.9 in three of those four runs. A small network gained little, and at 5,000 its tail is worse than before.
The late items were not traced. In an earlier run among 40, the slowest tenth were all buried ones, which had waited to reach their committee. We take them to be the large relay's.

**1,000 nodes miss every target.** They fill the machine, and the run at 500 fakes a second was not made. Among 600 the machine was 85% busy, at a tempo of 3.8. [On 160 cores](where-the-time-goes.md), three runs of 1,000 at ef70fdca scored in 2.0 to 4.6 s at p99, from 9.9, and one of them broke `stale` twice.

In the simulator, `TestAFloodCostsNoMoreForBeingLarger` holds CPU, bytes and listed junk to under 1.5 times as much for four times the flood, among 15 peers in seven committees.

## What failed, and wrong guesses

- **We guessed that junk was why 1,000 do not fit.** With no fakes at all, 500 nodes kept 32 cores 77% busy.
- **A smaller share made peers stale.** The first fakes come before their holders stand out, so the prover timed them as ordinary items. Their counts then waited among the loud, and busy jurors said that counting was behind. Only real nodes showed it: among 300, at 500 fakes a second, 141 cases of `stale` were broken.
- **Keeping the large budget in a small network until the machine proved slow** lost two items on slow cores. An idle peer cannot tell how slow it is, and the first wave is the worst.
- **A share of one, and not three, in small networks** cut what five large relays of eleven could have confirmed from 9,200 campaigns to 4,500, and items were late with both. Each cut of a budget moved that test, since five heavy relays look like a flood.
- **Tying every budget to the planned mail** starved a lone large relay in a network that plans for little. It now applies only once several holders draw.
- **Serving a flood's rows only as they leave** at first overwrote the bodies of rows that a test had named, which weakened a liar. That test noticed.

## Tests that are still open

- **`TestTheSeedWithAFloodOnThinLines` was marginal,** and has [since been mended](junk-on-thin-lines.md). In each failure one peer is stale for just over the 5 s that are allowed. On a thin peer, junk took about 200 kB/s as proofs and their names, and 100 as reports that seals had named.
  It passed on an early commit, failed at 5.1 s, passed once the loud share fell with the tempo, and failed at 5.9 s on the last. A share of one, in place of three, passed its one run, but five large relays then confirm too little. Fast sealers still have a thin mate fetch all that they seal.
- **The planted bug "a jury takes junk and real mail in the order of their coming" is not caught under streams.** Only about 200 of the scene's 1,500 junk items a second now gather enough reports, so no backlog forms, and `TestJunkBuriesNoRealCampaign` no longer tests the jury's order.
  Taking out the liars' refusal of mail, then the plane's limit too, and playing it under claims did not change that. The bug does fail `TestAFloodOfClaimsBuriesNothing`, but only since every item then waits for a slow beat. It needs a scene in which liars send the proofs.
- A full node of the largest network reached its limit of 112 MiB in one run, from 105 before these and other changes. That was not traced.

## Not done

- Liars who claim real items too can earn places in the ration. They cannot make it larger, but they can then crowd a large relay out.
- A flood at just under twice the allowance keeps its allowance, and so costs more in the first lanes than a larger one does.
- A lying sealer can have its mates store twice a sealer's ration.
- A lying carrier can send honest holders' reports in the slow lane. Enough such holders may lift the budget to its higher limit.
- In the `junk` workloads a liar's own node refuses mail as an honest one does, so those floods are weaker than a real liar's. The attack `flood` goes round that.
- Beyond 1,024 members claims are drawn, and cost seven times as much to verify. None of this was measured there, and 3,000 on 640 cores collapsed. Juries have [since stopped checking most draws](what-a-juror-verifies.md).
- The jury's own ration is unchanged. Liars who send their own proofs can have about 10,000 reports a second verified there (arithmetic).
- A large relay's slow lane is first come, first served, at an equal share with each flooder's. If liars swallow its Ask, its report waits for the retry, which is the tail of the time to score.
