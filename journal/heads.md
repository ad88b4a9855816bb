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
