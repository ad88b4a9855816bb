# Fallbacks: saving reports when many committees have no majority

## The problem

With all liars silent and 5% of the honest down, 99% of reports must be saved. `tallylab trace silent --nodes 200 --seed 7008`
saved 96.3% on real processes. Earlier seeds had passed, because the share depends on the layout. There were two causes.

**Too few fallbacks, and in a row.** Three of that network's 11 committees had no live majority. An item had two fallbacks,
which were consecutive, and so were those three. We drew 1,000 layouts of 200 peers: 148 had three such committees and 12 had four.
In the simulator those 12 saved from 95.0% to 99.4%.

**A stale member did not sign.** A fourth committee had a bare majority, 10 of 18. A member signs once it has caught up, and it counted as
caught up only while in touch with most of *all* its neighbours. With so many silent, about one honest peer in a hundred is not. The
history shows one such peer, and it sat in that committee. We had first suspected the wait for seals, but simulated committees with a
bare majority saved their share. A member catches up from its mates alone, so hearing a majority of its committee is now enough.

## Options

The chance of a layout in which over 1% of items have no committee with a majority, if fallbacks are drawn independently (arithmetic, `3af02e5:docs/results/odds.py`):

| committees for an item | 100 peers | 200 | 400 | 1,000 |
|---|--:|--:|--:|--:|
| 3 | 0.029 | 0.012 | 0.003 | 0.0013 |
| 4 | 3.1e-4 | 3.3e-4 | 5.0e-6 | 4.2e-9 |
| **6** | 0 | 3.7e-10 | 1.0e-16 | 4.7e-26 |

So drawing them apart is not enough by itself. Four would mostly do, but one layout in 80 would still lose over 0.1% at 200 peers, and a
fallback costs nothing until it is needed. Drawing again in each epoch would undo [sending once](sending-once.md), and larger committees cost every report.

Six bring three costs of their own:

- **Time.** Each refusal takes a bundle's time, about 5 s, and a report may be held for only 20. So a holder does not take fallbacks in
  order, but prefers those that last gave it a majority. Any of them will do, so a liar gains little by slandering one.
- **Cuts and overloads**, in which every committee refuses. A try still goes to two fallbacks at most, and after three refusals a
  report waits for its timeout unless some fallback looks sound.
- **Questions** go to six committees. But a fallback's member that has nothing now says nothing, and the answers were the larger part.

## Measured

The `silent` workload in the simulator, with two epochs of 20 s and little mail, so that holders learn slowly. "Worst" layouts have the most
committees without a majority, of 1,000 drawn (of 100, at 1,000 peers). A run follows 123 to 566 reports. None broke a promise.

| peers | layouts | lowest share, before | after | runs under 99%, before | after | highest p99 to `saved`, before | after |
|--:|---|--:|--:|--:|--:|--:|--:|
| 48 | 20 random | 100% | 100% | 0 | 0 | 20 s | 16 s |
| 100 | 20 random | 98.5% | 100% | 1 | 0 | 20 s | 19 s |
| 100 | 6 worst | 91.3% | 100% | 4 | 0 | 17 s | 17 s |
| 200 | 20 random | 99.8% | 100% | 0 | 0 | 17 s | 17 s |
| 200 | 12 worst | 95.0% | 99.8% | 11 | 0 | 18 s | 19 s |
| 1,000 | 2 worst (1 before) | 100% | 100% | 0 | 0 | 17 s | 15 s, 16 s |

Bytes received were 2% to 8% lower in every row that has the same layouts. The one report that was missed belonged to a committee with a majority; we did not trace it.

On real processes, on one machine, seed 7008 had the same three committees without a majority, and saved 100%, with a p99 of 13 s. Its stale peer was in another
committee that time, so only a staged test (`internal/lab/ambush/saving_test.go`) shows the second fix.

After the change no soak seed failed: 654 plain ones (from 600,000), 35 sampled, and 244 of a new band (from 500,000,000) whose peers
link to under half of each other. The plain seeds' networks are fully linked, and hardly need lanes.
