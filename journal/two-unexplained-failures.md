# Two failures that nobody had explained

Either could have been a loss. Neither was: one came from a jury that liars held, and the other from full cores. Runs are of `a4c60e4b`, but for the last table's.

## 6 `listed` and 44 `count` among 84 peers with `jury_size=21`

That run's history was not kept, so we cannot show what its juries were. We could only look for the same symptom.

A jury is whole committees, so this one is a single committee of 28, and 14 liars keep it from certifying what they bury.
Of 2,000 simulated foundings, 146 had such a jury in one of four epochs. We played nine, chosen by their juries:

    tallylab trace siege --nodes 84 --size jury_size=21 --epochs 2 --epoch 15s --seed 1 | tallylab sim - --calm --seed 247

| liars on the first two juries | seeds | `count` violations | p99 time to flag |
|---|---|---|---|
| 13 and 13 | 37, 296, 767 | none | 1.1 to 1.3 s |
| 14 or more on one | 68, 476, 967 | none | 11 to 15 s |
| 14 or more on both | 247, 251, 687 | 11, 8, 8 | 14 to 15 s |

So one more liar makes the difference, and the next honest jury lists the items. None of these runs broke `listed`; we take the original's six for a longer spell of the same.
Like N33 of the known issues, it needs sizes of which `init` warns. `tallylab run` and `sim` now say when liars held a jury. It excuses nothing.

## The promise check's `slow_anyhow`

With seed 710803 it broke `listed` or `count` in both of our runs on three cores, as it had once before, and held on five.

**The items were not late.** One was first listed before it fell due, and all 40 nodes came to list each.
But promise 1 needs an instant at which 95% of the reachable nodes are current, which here allows one that is not. A fault ends every three seconds or so.
A resumed or healed node took 2 to 3.5 s to be current, and a wiped one 6 s, so for 20 s two or more were nearly always catching up.

**They were slow because the cores were full.** The scene's mean of 66% hid that, as a third of the nodes are down for much of it.

| share of the three cores | before the faults | the 30 s after the third returned |
|---|--:|--:|
| nodes | 48% | 96% |
| the window's repair (`peer.takeWindow`) | 0.2% | 21% |
| its upkeep (`peer.tickKeeper`) | 7% | 9% |

A lookup then took 0.2 to 0.9 s at the median, and a process up to 2 s to start. With seed 710801 the same phase broke `available` and `prompt`.

The window's repair is the largest single rise. A keeper that is behind pages each shelf that differs from all its partners at once, as fast as they answer, and they page its partial shelves in turn.

| the same seed, on three cores | `listed` and `count` |
|---|---|
| just before any mend | 8 broken |
| partners whose pages are mostly old return to full speed 2 s apart (not kept) | 1 broken. The repair fell from 16% of the cores to 11% |
| [such partners rest](repair-budget.md#the-windows-pages) (`75960355`) | held, in one run |
| and the rests within a shelf come to half an epoch | held, in two runs |

**The margin is small:** the cores were still 92% busy in the last three runs.
Two of those broke `lapses` instead. In the one that we traced, an item that had been listed and had lapsed was listed again with no new copy, soon after the third returned. We take that for the work of renewals (`409b95b8`).
