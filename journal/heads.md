# Witnessed heads

## The problem

A checkpoint let a peer verify that it had all that one jury had named. That there was no other such jury, behind a cut or before an outage, it inferred from its neighbours:
from an unsigned census, a radius, and a rule for roster changes. Five files set flags on each other, and each test of staleness found another case.
One liar could raise the census (A40, P40), and one fault with rosters collected ten bug numbers (T26 to T47).

## Options

| option | why not |
|---|---|
| One chain of blocks | Preventing forks takes a quorum of over two thirds, and promise 1 is owed with 62% |
| A majority with timed waits | It is unsafe in a partition |
| Each jury appoints the next | One silent jury breaks the chain |
| Writing off the inactive | Both sides of a cut would write each other off |
| Entries inside heads | One unproved entry makes everyone stale: see [proposers](proposers.md) |
| A mark by which the authorities begin a roster afresh | In a model, cut-off authorities made six of eleven deny what five listed |
| Trusting a mark on the disk | With restores as snapshots, sixteen tests of old disks failed. It is now the switch `trust_disk` |
| Sound again only 24 s after a start | A rolling restart of 5 peers, with one away, stopped denials for 121 s |
| **Heads, signed by overlapping quorums** | Chosen. A fork can only omit, and heals by union. [The rules](../docs/heads.md) |

The figures in that table are from a model and a rough trial, which came before this code.

## Nothing passes by being stale

`stale_share` at 958722a, and with heads, on the same traces. The lab's workloads need six peers, so those for 3 and 5 were written for this: four faults in turn, or two power cuts, in four epochs of 20 s.
The workloads had `--rate 2`, or 0.05 among 1,000. Simulated figures are means of ten seeds among 3 and 5, eight for `hostile`, and three among 36. The rest are one or two runs.

| peers | trace | simulated | real processes | two followers of those |
|--:|---|--:|--:|--:|
| 3 | restarts | .0121, .0110 | .0088, .0081 | 0, 0 |
| 3 | wipes | .0177, .0168 | .0102, **.0110** | 0, 0 |
| 3 | pauses | .0082, .0076 | .0056, .0054 | 0, 0 |
| 3 | cuts | .0124, **.0126** | .0131, **.0134** | 0, 0 |
| 3 | power cuts | .0738, .0255 | .0685, .0158 | .201, .176 |
| 5 | restarts | .0073, .0070 | .0051, **.0055** | 0, 0 |
| 5 | wipes | .0090, .0089 | .0054, .0054 | 0, 0 |
| 5 | pauses | .0053, .0049 | .0032, .0031 | 0, 0 |
| 5 | cuts | .0068, .0068 | .0066, .0053 | 0, 0 |
| 5 | power cuts | .0775, .0286 | .0692, .0159 | .211, .198 |
| 5 | restarts, while a liar attacks ballots | .0107, **.0115** | .0080, .0070 | 0, 0 |
| 36 | `churn` | .0016, .0016 | .0013, .0013 | 0, 0 |
| 36 | `partition` | .0597, **.0602** | .0567, **.0580** | .139, .103 |
| 36 | `hostile` | .0355, **.0358** | | |
| 36 | `eclipse`; `silent` | .0004, .0003; 0, 0 | | |
| 1,000 | `churn` | .0047, **.0048** | | |

Three things were mended on the way. A row was run again only for a change that bore on it, and on real processes not for the last.

- After a power cut, a bare head that had been proposed beside the first firm one renewed the doubt for 2 s. Among 5 the share was .0835.
- Every starting peer waited 3 s for peers farther off, as at 958722a, even when it was level with every member. Ending that and the bare head's doubt together gave the .0286.
- After a split, each rank's wait began anew, so the first firm head took up to 2 s. Now the ranks of the first second go at once. `hostile` fell from .0377, and its worst seed from .0474 to .0412.

Beside a liar, a restarted peer that is not level with seven eighths of its neighbours waits for a head timed 2 s after its start. That was not mended.

### Again, on real processes

Three rounds: one at ac5d3c45 and two at 8b7f6dd0. In each, all 24 networks ran at once on eight cores, each under its own commit's lab, and all kept the promises. The small traces were written anew, with faults of 8 s and power cuts of 5 s. These are means, with their range.

| peers | trace | 958722a | now | two followers: then, now |
|--:|---|--:|--:|--:|
| 3 | cuts | .0146 (.0121 to .0160) | .0105 (.0089 to .0118) | 0, 0 |
| 3 | pauses | .0061 (.0058 to .0063) | .0042 (.0041 to .0043) | .002, 0 |
| 3 | power cuts | .0697 (.0686 to .0711) | .0228 (.0196 to .0265) | .182, .176 |
| 3 | restarts | .0110 (.0101 to .0114) | .0096 (.0093 to .0100) | 0, 0 |
| 3 | wipes | .0108 (.0098 to .0120) | **.0123** (.0114 to .0131) | 0, 0 |
| 5 | cuts | .0079 (.0078 to .0080) | .0065 (.0062 to .0071) | 0, 0 |
| 5 | pauses | .0035 (.0034 to .0036) | .0026 (.0023 to .0030) | 0, 0 |
| 5 | power cuts | .0704 (.0689 to .0723) | .0222 (.0157 to .0306) | .173, .170 |
| 5 | restarts | .0061 (.0058 to .0063) | **.0062** (.0059 to .0064) | 0, 0 |
| 5 | wipes | .0059 (.0057 to .0061) | **.0078** (.0069 to .0084) | 0, 0 |
| 36 | churn | .0013 (.0011 to .0016) | **.0018** (.0014 to .0022) | 0, 0 |
| 36 | partition | .0597 (.0536 to .0639) | **.0619** (.0560 to .0674) | .104, .090 |

**So "no higher" is missed after wipes,** though only among 5 do the ranges not overlap. There the gap is about 0.3 s a wipe. The nodes' logs show less: in eight further wipes each, a node was current after 0.71 s, against 0.64.
Of that difference, 0.05 s is one tick for which clearings are doubted after any staleness. That guards against a pause, and was left. The rest of the gap was not traced.

## What heads and pulses cost

A second, at an honest peer, in the simulator, before and after the changes below. Up to 1,024 peers every ordinary peer is a witness. Each figure is one run of 16 s, from before the jury had a beat.

| | BLS checks | votes | frames sent | syncs |
|---|--:|--:|--:|--:|
| 300 idle: witness | 1.54, 1.15 | 0.57, 0.50 | 92, 84 | 1.12, 0.44 |
| 300 idle: juror | 1.55, 1.16 | 1.07, 1.01 | 122, 114 | 1.15, 0.44 |
| 150 under `siege`: witness | 8.3, 7.4 | 0.60, 0.57 | 375, 368 | 8.4, 8.5 |
| 150 under `siege`: juror | 8.3, 7.4 | 7.5, 7.2 | 452, 448 | 8.4, 8.4 |

- Votes are gathered on two paths while those answer. That is the fall in checks and frames.
- A pulse asks for no sync. That is the fall in syncs.
- A calm node no longer wakes ten times a second to look for missed listings. That loop was 2.5% of an idle node's profile, besides the scheduler's part.

Together they took 64 idle processes from 2.36 and 2.32% of a core each to 2.08 and 2.09%, on an overloaded machine. They were not timed apart. BLS checks had been 5% of that profile, and the scheduler and the links over half.

These were not built. Their gains are arithmetic, in percent of a core.

| | gain | why not |
|---|--:|---|
| A head is the pulse of each jury whose majority signed it | 0.1 | A juror that is stuck needs a third sort of vote, or it stops heads. This is the next to try |
| Hold a pulse, a head or a recount, and check it with the next update | 0.02 idle, 0.1 loaded | Mates announce it meanwhile, so it is fetched again; and a late pulse calls the stand-by. It was [built later](certificates-together.md) |
| Check nothing that a later head covers | 0 | A witness must have checked what it votes for, and everyone is one. It is done [in catching up](bugs/a-long-list-took-over-ten-seconds-to-fetch.md) |
| A head every 3 s | 0.04 | Juries pause 4.5 s after the last, which would leave time for only a few ranks |
