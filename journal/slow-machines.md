# Floods and overload on slow machines

All figures are measured in the simulator, unless they say otherwise.

## The problem

Under a flood of claims, [the soak](long-soak-second.md) had peers go stale on cores 20 to 30 times slower than ours, and on lines of 2 Mbit/s.
We had put that down to long ticks. A timeline of each peer's CPU, bytes and queues showed that it was the smaller cause. In seed 5565 the peers that fell silent had fast cores and thin lines.
They were sent 120 to 300 kB/s of announcements of proofs, on lines that carry 250. Only "bulk" kinds waited for a link's window, and that window followed the *sender's* median round trip, which a thin receiver does not move.

## What we changed

| rule that was wrong | now |
|---|---|
| Some kinds are bulk, and all links share one window size | All but gossip waits for its link's own window, which a slow echo halves |
| A tick has a fixed budget | A tick that took over 250 ms divides the next one's. The gap between ticks is the measure, so drivers did not change, and seeds replay |
| A voter announces a recount whenever it is proposed | Once |
| Every distrusted neighbour may be asked for the same thing | Two at a time. On a full line all are distrusted, and one update could come 21 times |
| Junk and real items share proposals until the junk is loud | Once proposals sink, cheap entries go apart. A slow jury is full at a fraction of the planned rate, long before anything is loud |
| Any number of four-byte messages is read | 1,024 short ones from a link in a tick |

The first four mended the five seeds, though 2061 only just: when small networks were later allowed to batch more, one of its peers was stale again, for 6.2 s where 5 are allowed. A harder test, with every honest peer slow and a third flooding, then had no stale peers, but many real items were never listed. That took the fifth.
With the old code that test has 40 violations of `listed` and 19 of `stale`; it now has none.

What failed:
- **Judging the window by the echoed heartbeat.** A heartbeat that catches up with a long frame in a queue has a short trip, so the window stayed wide. It is now judged by the oldest bytes that the echo covers.
- **Parting cheap entries always.** A real item's lone proposal could then be overtaken by the junk's.
- **A longer timeout for each further thing fetched.** It let a liar hold things up for several timeouts.

Three larger seeds from the second soak still failed: 26353, 21881 and 23801. In the first, every line has 2 Mbit/s; nobody was stale, but the proposals of a real recount kept sinking.
Always parting cheap recounts from dear ones did not mend it. Nor did dropping proofs and proposals from a link's queue after 750 ms. [Letting junk wait apart](junk-waits-apart.md) did.

## Empty updates came too late

The harder test later failed on slow cores, after a change that had nothing to do with it. We guessed that junk batches, which are not marked loud, held updates up. They did not.
Peers said "the list is old", and a log of every ballot showed that the jury had made no update in time. With round trips of 0.7 s, the waits before an empty proposal added up to more than the 9 s for which a list is fresh.

| rule that was wrong | now |
|---|---|
| The two idle seconds began when an update came. But a list ages from the update's time, and a ballot of junk took up to 4 s | They begin at its time |
| An earlier rank's proposal put the empty one off for four round trips. Three of those are for fetching proofs | One |
| A jury made no empty proposal after its epoch, and the next began its waits afresh. So a liar in first place stalled twice running | It goes on until the next has made an update, for four seconds at most |

| the test's trace under simulator seeds 1 to 12, for its first 52 s | oldest list at any peer, by seed | seeds with a peer seen stale |
|---|--:|--:|
| before | 6.4 to 11.8 s | 3 |
| the third rule, and two round trips | 6.3 to 9.1 s | 1 |
| and the first | 5.5 to 9.1 s | 1 |
| and one round trip | 5.1 to 7.8 s | 0 |

Ages were sampled four times a second. The first rule has a price: 24 peers with light mail check about 0.2 more updates a second (0.9 from 0.7, and 1.5 from 1.25), probably because a proposer's slow clock makes its updates look old.

## Overload

The aim: with a third of the CPU, or ten times the load, listings a second stay above four fifths of the machines' best. **It is missed.**
Campaigns have five holders each, and come for 30 or 40 s.

| machines | best | offered | listed a second: before | after |
|---|--:|--:|--:|--:|
| 8 real processes, a core each | at least 1,598 | 1,670, ten times the plan | 1,598; all saved, 143 MiB | |
| 8 real processes on one core, which others shared | at least 243 | 1,670 | 76 | 128; 71 MiB |
| 12 simulated, a tenth of our speed | 232 | 600 | 47 | 141 to 173, as other things changed |
| 12 simulated, a thirtieth | 42 | 130 | 16 | not run |
| 8 simulated, our speed, round trips of 250 ms | at least 858 | 1,670 | 717 | not run |
| 24 simulated, ten times `steady`'s mail, a third of the CPU that it needs | about 5 | 57 | 1.7 | not run |

"Before" has the changes above; "after" also holds new reports back. Promises 2 to 4 held in every run. Promise 1 held again two epochs after the relief, but for one to three late counts in some runs at ten times the capacity:
the backlog of reports stays valid for up to three epochs, and keeps the machines full.

A full jury does not slow down; it collapses. Proofs reach the voters later than a ballot lives, so they verify as much as ever and list nothing. The cure is to admit less, at the holders:

| rule, at a thirtieth of our speed and 130 a second | listed a second |
|---|--:|
| the same slowdown as other budgets | 16 |
| its cube, or fifth power | 18 to 20 |
| a pace of its own, from 100 or 150 ms, down to a thousandth | 25 to 29 |

We took the last, but only down to a sixteenth. With no floor, a machine that is crowded by other programs would stop sending ordinary mail, and liars could silence a slow one.

Two things keep it from four fifths. Each holder judges by its own ticks, so those with less to do send far more than the rest (300 reports waited at one, and 5,000 at another), and an item needs several holders.
We tried one pace for all, the median of those in heartbeats. It took the third row from 141 to between 54 and 171, by its target, and we left it out.
Having members skip turns at batching gained nothing. And a node takes mail whatever its state, which costs a twentieth of a report's whole work. At ten times the capacity that alone is half of the CPU (arithmetic).

The fifth row has another cause. Its holders become loud, as liars would, and loud entries get one ballot at a time.
