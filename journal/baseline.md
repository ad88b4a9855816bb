# The baselines

Two commits serve to measure later ones against.

## The first protocol

**The first protocol is commit `3af02e5`. The second is measured against it.** It is the network with a jury and a threshold beacon,
after the fixes for [what broke from outside](outside.md), and with [the stricter checker](stricter-checker.md). F4, F5, F6, F9 and F11 are open
in it, and a restarted peer refuses mail until it has an epoch. To compare two commits, each plays the same trace with its own `tallylab`.

## The baseline

The baseline is commit `9e44b6b`, tagged `baseline`. It is the whole network without a jury: an
item is listed when a majority of its committee signs a tally at or above the threshold, and that
verdict is gossiped. Later versions are measured against it. What liars do to it is in
[baseline-under-attack.md](baseline-under-attack.md); here nobody lies.

**It carries 200 nodes at the full rate on 32 cores, and does not carry 400.** We tried no size between.

### How we measured

On an otherwise idle 32-core machine, after `make build`, with the default seed (1):

    tallylab trace steady --nodes 200 --epoch 20s | tallylab run -
    tallylab trace steady --nodes N --epoch 20s --epochs 2 | tallylab run -    # 400, 600, 1,000

At every size but 400 we then ran `632f8f7`, the first version with a jury, on the same trace.
Each row is one run, so we know no spread. The machine is virtual, and its cores waited for the
host's for 44 to 56 core-seconds in the baseline's runs of 200, 400 and 1,000, against under 7 in
the others: small differences mean little.

The lab could not partition networks of this size there (it needs root and nftables above 128
nodes). So **no run tested `stale`**, and even those without a violation exited with 1.

### The summary at 200 nodes

```json
{"nodes":200,"liars":0,"checked":{"listed":2902,"count":9614,"not_listed":189745,"saved":1609,"once":95,"epoch":164132,"stale":0},"violations":{"listed":0,"count":0,"not_listed":0,"saved":0,"once":0,"epoch":0,"stale":0},"flag_s":{"p50":3.0998,"p99":4.927,"max":5.3168},"saved_s":{"p50":3.3239,"p99":5.3768,"max":5.7807},"saved_share":1,"offered_per_s":2798.6125,"accepted_per_s":2791.6125,"stale_share":0,"links_max":75,"cpu_percent":{"mean":3.2282,"max":6.9182},"rss_mib":{"mean":30.719,"max":51.7734},"rx_kb_s":{"mean":125.0796,"max":142.249},"audits":6,"lapsed":0,"apart":{"items":0,"listed":0,"flag_s":{"p50":0,"p99":0,"max":0}}}
```

It lists what it should and nothing else. The median time to flag is 3.1 s. The baseline sends
reports in bundles every eighth of an epoch, 2.5 s here; by that design, not by a separate
measurement, waiting for the bundle is most of the time to flag.

### Larger networks

| Version | Nodes | Offered/s | Accepted/s | `listed` broken | `count` broken | Flag p50 / p99 (s) | Saved | Stale | CPU a node | kB/s in |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 200 | 2,799 | 2,792 | 0 of 2,902 | 0 | 3.1 / 4.9 | 100% | 0% | 3.2% | 125 |
| baseline | 400 | 5,634 | 4,918 | 459 of 2,395 | 54 | 30 / 49 | 88% | 23% | 5.9% | 308 |
| baseline | 600 | 8,360 | 4,522 | 1,381 of 1,687 | 50 | 78 / 121 | 46% | 70% | 4.9% | 339 |
| baseline | 1,000* | 12,747 | 2,835 | 1,657 of 1,664 | 6 | 178 / 190 | 7% | 89% | 3.0% | 179 |
| first jury | 200 | 2,799 | 2,792 | 0 of 2,902 | 0 | 2.4 / 4.2 | 100% | 0% | 2.3% | 107 |
| first jury | 600 | 8,360 | 8,289 | 0 of 3,377 | 0 | 2.8 / 4.7 | 100% | 0% | 2.1% | 103 |
| first jury | 1,000* | 13,852 | 7,268 | 1,332 of 2,856 | 283 | 15 / 160 | 31% | 75% | 3.0% | 369 |

\* Interrupted after 210 s, so the figures are those of an unfinished run.

CPU is the mean, as a share of one core. No run broke `not_listed`, `saved`, `once` or `epoch`,
though the baseline at 1,000 completed no audit of `saved`. Even the runs without a violation
accepted a little less than was offered (99.7% at 200, 99.1% at 600); we did not trace the rest.

### Where it breaks, and why

The machine runs out of CPU. The baseline's nodes average 6.5 cores in all at 200, 24 at 400,
29 at 600 and 30 at 1,000, with the lab on top. Past that point nodes go stale, fewer observations
are accepted, and popular items are listed late or not at all. The fall in CPU a node at 600 and
1,000 is starvation, not thrift. Memory is no limit: no baseline node passed 68 MiB at 1,000, or 73 at 600.

Each peer gets the same mail at every size, yet from 200 to 400 nodes its CPU grows 1.8 times and
the bytes that it receives 2.5 times. The likely cause is the verdict: a larger network has more
popular items, and every peer receives and checks a committee's signatures for each. The first
jury, which certifies many entries at once, costs a node no more at 600 than at 200, which fits.
But we took no profile, and the figures at 400 also include whatever overload itself costs.

The first jury collapses at 1,000 too, with the machine just as full.
