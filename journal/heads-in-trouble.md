# Heads on slow disks and full machines

**The problem.** Among 1,000 peers on 32 cores at `a4c60e4b`, 56% of the answers were `stale`, and proposed heads took 5.2 kB/s at each peer, ten times their calm share. On clusters, slow peers had gaps again and again.

We logged each proposal, each certificate and each reason for being stale in simulated networks. Every figure below is one run. Other changes to the protocol lie between the rows.

| cause | change | outcome |
|---|---|---|
| A head counted only once it was synced. So with slow disks later ranks did not see it, and made their own | Heads and pulses do not wait for the disk. Entries still do | 150 peers in three sites, at 0.6 syncs a second: 233 proposals became 95, where quick disks make 73. `stale_share` went from .059 to .038 |
| One late ballot had its proposer ask on twelve paths for a minute, so most members gathered and checked votes | One path, through the last head's signers; then three, and nine | Measured only with the row above. With quick disks the slowest ballot took 0.7 s, and not 0.5 |
| A pressed proposer waited for its ballot to end. With ballots of 3 s, heads came 5 s apart, and four ranks joined in | Whoever leads proposes every 2 s, whatever is open | `TestAFullMachineStaysCurrent`: 96 proposals became 80. Peers began to doubt for want of a firm head 167 times, and then never. Gatherers' and ranks' waits changed with it |
| After a pause, a peer sent checksums to every neighbour, and got all names that differed | A brief Summary, which brings only the news | 16 of 150 peers with a third to five quarters of the CPU that they need: gaps lasted 137 s in all, and then 147. **No gain shown:** mail fills those peers |
| On a thin line, fetches timed out before a long update had come | The timeout grows with the tempo | With [one graft a jury](grafts.md): two thin peers' second copies went from 1,813 to 501 kB, and the longest gaps from 5.9 to 1.2 s |
| Each vote walked all that its head covers | A head remembers up to where it covers everything | `BenchmarkApprove`, after 20 minutes of heads: 836 µs became 0.6 |
| A stale peer looked at all its neighbours in each tick, and a pressed one checked up to 80 postponed certificates a second | The first does so only if it lacks neighbours or has gaps. The second waits | Not measured. The looks took 0.09% of a core in the run above |
| After a long stall every node polls 199 members for loose notes, at 3% of a core | The poll is slower by the tempo | By arithmetic, as little as a quarter of that. Unlisted mail is `stale` for as much longer |

## Seed 88

Nine wiped peers had every update and no whole head for 11 s. A peer fetched what had not expired by its clock, but a head is whole by the last certified epoch.
Nothing had been certified in the clock's epoch, and nothing could be without their votes. They now fetch that one epoch more, and the head came after 3.4 s (`TestWipedPeersFetchAllThatTheLastHeadCovers`).
The seed still fails, by [N85](bugs/a-power-cut-leaves-nodes-in-doubt.md). By our reading, after a stall of two epochs or more such peers still vote only for a head that one of them proposes.

## What failed

| tried | outcome |
|---|---|
| Any certified head puts the next one off, whole or not | One that names nothing real then stops all heads (`TestACertifiedHeadThatNamesNothingRealMakesNobodyStale`). It may now lack only a sync |
| Proposing again more seldom as the tempo rises | That made the third cause above worse. A head's age is the period plus the ballot, and only the period is ours to choose |
| A leader of a later rank does not wait at all | It and the first rank then proposed together for a whole epoch |
| It leaves a slow first rank as much time as others do | A liar there who stalls kept heads 3.8 to 4.5 s apart on slow cores. Now they are 3.2 to 4.0 |

| not built | why |
|---|---|
| A late peer takes by hash, for good, whatever a head names | A name does not cover the certificate, which the peer must serve and export. Checked with others, one already costs half |
| Heads name only what is 4 s old, while disks are slow | A wiped peer counts on 2 s before it first answers |
| A fresh head ends gaps | A lying proposer can leave 8 s out, where neighbours' announcements leave 3 |

**Open.** A node whose syncs take over 3 s still says `stale`, though it now goes on voting until 6 s.
At a roster change with wrong clocks, about half of the peers doubt for a second or two, until a closing head and then a firm one have come (`TestARosterChangeMakesNoBurstOfWork`). Needless bare heads follow there too. We did not trace either.
