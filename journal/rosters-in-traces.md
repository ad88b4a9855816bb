# Roster changes in traces

## The problem

A history had one roster, and the simulator could not change it. One fault of roster changes had ten bug numbers, and no random run could meet any of them.

## Choices

| question | options | chosen |
|---|---|---|
| How does the lab learn of newcomers? | a key in the header; reading the trace twice; keeping places | Keeping 1,024 places. Tools that write traces know of no such key, and a trace is streamed. |
| Which thresholds has a later version? | the same share; as many holders | As many holders, which is the default below 1,000 peers. The checker keeps one T. So changes of the threshold are tested only by the ambushes and `e2e`. |
| Who is given a version? | everyone; one peer; a few on each side | Three on each side of a partition. It has to spread, and yet the checker knows when it is in force. Versions that spread late are left to the ambushes. |
| What is a peer that is off the roster? | a new state in each check; unreachable | Unreachable, but not counted as out of play. Most checks then needed no change. |
| Which ticket has a drawn claim around a change? | work out which version counted it; allow either | Either. The first would copy the protocol's rules of handover into the checker. So within two epochs of a change, the checks of drawn claims are looser. |
| Which seeds of the soak? | a share drawn from the seed; a residue | Those over 48 that leave 4 when divided by 11. It was the only residue of 5, 7, 9, 11 or 13 that no named seed has. Six other seeds gave the same summary before and after. |

## What it found

| run | result |
|---|---|
| `soak --rosters`: 24 of the first 56 seeds, and 149 from 1001 on. Both soaks were stopped for want of CPU, so slow seeds are under-represented | no violation, in 2,016 cases of `listed` and 33,697 of `saved` |
| `rosters` on real processes: 12 nodes; 15 with five liars and a smaller flood; 8 as two machines | every promise kept |
| `hostile` on 18 simulated nodes, with a version in each of ten epochs, under stamps and under drawn claims | every promise kept |
| `churn` in the same way | a bug of the lab: the simulator failed when a peer that had left eight versions before was restarted. It now stays down |
| growth's deadlines in the simulator, with epochs of 6 s | all met |
| a planted bug that neither refiles nor hands over | caught |

We had expected the soak to find bugs in the product. It may not have because the hard cases are versions that spread late, or to one side of a cut, and the lab always submits in time and to every side.
A machine that is resumed after a roster change replays that line, but no run has tried it.
