# The baseline under attack

The baseline lists an item when a majority of its committee signs a tally at or above the threshold.
The design says that liars hold a majority in about one committee in twenty, and that this is fatal.
We wanted to see it happen before replacing it, and to know that our liars are strong enough for a
clean run to mean something. [docs/traces.md](../docs/traces.md#attacks) describes them.

All figures here are measured. Those of the baseline are from commit `614af53`, whose protocol and liars are those of the tag
`baseline`.

## What we ran

100 peers make 7 committees of 14 or 15, and few networks so small have one that the liars hold. We
worked out the committees for seeds 1 to 12 and **picked seeds that have one**: 4 for real processes
(8 liars of 15), and 12 for the simulator (8 of 14), which draws its keys differently. Of the 24
networks, 5 had one. So the tables show what a captured committee does, not how often there is one.

    tallylab trace NAME --nodes 100 --epoch 10s --seed 4 | tallylab run -
    tallylab trace NAME --nodes 100 --epoch 10s --seed 12 --rate 2 | tallylab sim - --seed 12

Cells are violations / cases. `saved`, `once`, `epoch` and `stale` had cases and no violation in
every run. Three or four real networks ran at once on a busy machine, so their times are rough.

| real processes | `listed` | `count` | `not_listed` | flag p50, p99 (s) | kB/s in |
|---|---|---|---|---|---|
| `steady` | 0 / 831 | 0 / 2,778 | 0 / 47,654 | 2.8, 4.2 | 86 |
| `hot` | 0 / 789 | 0 / 2,568 | 0 / 47,519 | 3.0, 7.1 | 88 |
| `flood` | 0 / 785 | 0 / 2,683 | **40** / 47,678 | 3.1, 5.1 | 176 |
| `churn` | 0 / 761 | 0 / 2,532 | 0 / 47,445 | 3.0, 4.8 | 87 |
| `frame` | 0 / 785 | 0 / 2,603 | **234** / 47,858 | 2.9, 8.4 | 104 |
| `partition` | 0 / 741 | 0 / 3,092 | 0 / 59,528 | 2.7, 4.6 | 99 |
| `eclipse` | **1** / 776 | 0 / 2,620 | 0 / 47,585 | 3.1, 12.3 | 98 |
| `siege` | **13** / 785 | **1** / 2,255 | **40** / 47,263 | 3.4, 38.7 | 152 |
| `silent` | **20** / 725 | **4** / 1,756 | 0 / 46,853 | 3.7, 46.6 | 52 |
| `hostile` | **14** / 927 | **101** / 3,525 | **587** / 71,855 | 3.5, 31.2 | 204 |
| `sampled` | 0 / 160 | 0 / 426 | **78** / 56,881 | 3.3, 12.4 | 74 |

| simulator | `listed` | `count` | `not_listed` | flag p50, p99 (s) | kB/s in |
|---|---|---|---|---|---|
| `steady` | 0 / 121 | 0 / 353 | 0 / 6,748 | 2.6, 3.8 | 21 |
| `hot` | 0 / 132 | 0 / 393 | 0 / 6,813 | 2.7, 4.1 | 25 |
| `flood` | 0 / 128 | 0 / 397 | **40** / 6,861 | 2.8, 4.1 | 106 |
| `churn` | 0 / 126 | 0 / 384 | 0 / 6,808 | 2.7, 7.5 | 23 |
| `frame` | 0 / 128 | 0 / 395 | **241** / 7,125 | 2.7, 4.1 | 31 |
| `partition` | 0 / 114 | 0 / 462 | 0 / 8,520 | 2.8, 4.4 | 26 |
| `eclipse` | 0 / 127 | 0 / 390 | 0 / 6,815 | 2.9, 9.4 | 24 |
| `siege` | **3** / 128 | 0 / 340 | **36** / 6,803 | 3.3, 49.5 | 91 |
| `silent` | **9** / 125 | 0 / 279 | 0 / 6,716 | 3.5, 51.6 | 13 |
| `hostile` | **3** / 153 | **21** / 551 | **441** / 10,680 | 3.3, 69.5 | 107 |
| `sampled` | **2** / 35 | 0 / 94 | **15** / 8,180 | 3.3, 49.8 | 22 |

The real `partition`, `eclipse`, `silent` and `sampled` are second runs. The first ones shared the
machine with a far larger network (load average over 700): 57 to 73% of answers were stale, and all four
broke `listed` (2 of 92, 71 of 232, 80 of 222 and 3 of 23 cases).

## What it shows

- **A captured committee lists what it likes.** Framed items were listed by every honest peer, with
  the whole roster as their count. Under `flood` the liars grind their fakes onto that committee, so
  they need no luck.
- **It buries less than it frames.** An item has another committee in each epoch of its holding, so
  burying needs bad luck twice, or a campaign at the very threshold. Under `siege` that was 13 of 785.
- **Silence is enough.** Liars that send nothing deny their committee a majority just as well.
- **An estimate must not list.** `sampled` broke promise 2 with no forgery: 36 holders were estimated
  at 39, against a threshold of 37.
- We did not find the cause of the one violation under `eclipse`: an item with exactly four holders.

## What else the liars found

- A few liars could make a peer `stale` by offering, again and again, an edition that does not exist:
  each offer counted as another neighbour. That broke 3 of the soak's first 64 seeds, and was fixed
  before the runs above. Eight more of those seeds broke, and still did after that fix.
- Against the first jury, an editor could fill each of its slots with a megabyte of counterfeits or of
  one true proof. On the simulated `siege` trace above, honest peers took in 493 kB/s. Once jurors stopped such
  proposals before passing them on, along with other fixes, it was 212.
- On a `claim` network a shared flood is 10,000 true listings an epoch, and they kept real items' counts
  from being raised (`flood --scheme claim --nodes 40 --epochs 3 --epoch 10s --rate 2 --seed 3`: 7
  violations). That was fixed at the desk.

## Regression cases

`internal/lab/sim/testdata/baseline-breaks.json` has the 8 seeds of the soak and three of the simulated
workloads. At the tag a test demands that each breaks its promise; since the jury, that each keeps all.

On real processes, `hostile --nodes 48 --epoch 10s --epochs 3 --seed 4` (7 liars of 12 in one committee)
gave the baseline 6, 73 and 320 violations of `listed`, `count` and `not_listed`. With the jury, and liars
that attack it too, the same trace gave none.

## How the liars are built

We could have written a second, hostile implementation. We wrapped the honest peer instead and rewrite
its messages, since the best attacks are selective: a liar that drops only one item's reports must carry
everything else well, or holders leave its lane. The price is that its core would convict fellow liars,
so forgeries go only to honest peers. Under `hostile` at 48 peers, with the jury, a liar used 2.7% of a core,
as did an honest node: a counterfeit stamp costs no signature.
