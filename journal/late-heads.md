# Late heads, and long comparisons

**The problem.** With 800 real peers on a full machine, no head was certified, and proposals grew from 0.5 to 21 kB/s at each peer. Their votes and checks helped to keep the machine full with no mail at all.

By our reading, each of twelve ranks proposed both kinds again every few seconds, each further twelve joined in, and as an epoch began all who were overdue went at once. Every late ballot took all paths, and then as many again.

**The rules** are in [heads](../docs/heads.md#witnesses-and-heads), and among those of [a pressed peer](../docs/core.md#when-there-is-too-much-to-do). We measured them only together.

| 130 slow peers, whose votes are lost for a minute | proposals | messages | then current after |
|---|--:|--:|--:|
| before | 293 | 561,091 | 1.0 s |
| after | 32 | 33,969 | 1.4 s |

That is `TestHeadsThatAreLateAreNotProposedEverOftener`. Ninety-six real peers on three cores never lost their heads, so they showed no difference.

**The price.** Once all are stale and pressed, each liar's or dead witness's slot costs 2 s.

| not built | why |
|---|---|
| Propose only when no other proposal is live | A liar can always keep one live |
| Each proposer backs off | Recovery would be slowest after the longest trouble, and ever more ranks would still join in |
| Gatherers check nothing until the proposer has met a false sum | It should save most of a ballot's checks, but one lying voter would cost a failed ballot each minute |

## Comparisons

The latest epoch's checksum nearly always differs, and had all its names announced: up to 21 kB of updates with five-minute epochs. Among 1,000 real peers with some slow machines, announcements were 40 to 55 kB/s.
A Summary now has up to 64 checksums for that epoch, and 16 for each earlier one. With 1,300 names an epoch and one difference, both ways together take 4 to 5.6 kB, where by arithmetic they took 42.
A peer that lacks hundreds of names is still sent all of that epoch's.

In one simulated run each, of 60 peers with epochs of 200 s and four of them starved, all comparisons took 35 MB where they had taken 81. A third of what is left is the checksums themselves.
That run did not show the overflowing queues of the slow real machines, so we do not know that those are mended.
