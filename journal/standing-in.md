# The tail of time to flag

## How we knew

A flood of stamps may raise the time to flag by half, and in two runs of seven it raised the p99 by 51% and 83%. So we logged each step of every item, and what became of every slot.
Figures are measured unless we say otherwise: 200 nodes on one 8-core machine, one run each, on hosts whose speed wanders. The summaries of those runs are in `3af02e5:docs/results/floods.jsonl`.

| p50, p99 (s), at `e984d4d` | no flood | distinct flood | `siege` | `siege`, 1,000 simulated peers* |
|---|--:|--:|--:|--:|
| the T'th tip reaches a spotter | 0.16, 0.42 | 0.16, 0.43 | 0.20, 0.50 | 0.32, 0.81 |
| its proof reaches the desk | 0.05, 0.11 | 0.05, 0.13 | 0.06, 0.15 | 0.06, 0.14 |
| it waits for a proposal | 0.23, 0.52 | 0.25, **1.88** | 0.24, **1.04** | 0.18, 0.74 |
| votes | 0.20, 0.30 | 0.20, 0.30 | 0.30, 0.40 | 0.30, 0.40 |
| the edition reaches 95% | 0.17, 0.20 | 0.18, 0.25 | **0.74, 1.40** | **0.82**, 0.91 |

\* With true clocks and quick links, and stopped after about 25 s of the trace.

**The fakes cost no time at all.** The flooding liars also waste their slots, and in one epoch of that run seven of them sat side by side at the desk. Whether a run missed the target was the luck of the draw.

**Under `siege` the largest step was one that we had not suspected.** A third of committees have a liar on an edition's lane, and must fetch it. Liars offer it and do not send it, and each cost the asker 500 ms.
We had also suspected tips that meet a liar on every lane. Those make the slowest few items, but too few to set the p99.

## Wasted slots

| Option | |
|---|---|
| A deputy for each slot | not built: liars would have twice the proposals with which to make jurors work |
| Shuffle the seats in each round | not built: runs would be as common, only spread over more epochs |
| Use a slot that was skipped, late | not built: under a flood honest editors skip only about one in five, and not where it is needed |
| **Use one's own slot early** | jurors already allow it, and nobody gains a slot |

An editor whose slot is at most 2 s off proposes once a first listing has waited 500 ms with no true proposal, which honest editors do not let happen. Those with later slots wait a little longer, and longer still where the jury is slower.
The price is that growth which comes for the spent slot waits for another. So an editor that is crowded or strained, or finds the jury slow, keeps to its slot.

With it the wait's p99 under an aimed flood was 0.66 s, on desks with several runs of three liars. That run had 318 editions, against 303 on another seed before; `siege` had 294 with a draft, against 286.
Over twelve floods (`3af02e5:docs/security.md`) the p99 of time to flag rose by 3 to 24% in eleven, and by 41% in one.

We had [tried this before](editors.md#skipping-bad-editors-did-nothing) and seen nothing, in the simulator. That draws clock errors of up to 2 s, which scatter the slots anyway; we think that hid it.

Two things were wrong in our drafts:

- **Liars stood in too.** A liar's honest core used the slot before the liar could waste it, and `siege` had 344 editions. Liars now keep to their slots.
- **The wait began again with each epoch.** One desk ended with two liars and the next began with four, and 48 items waited up to 1.3 s. What the last jury left waiting now counts.

## Offers that are not kept

| Option | |
|---|---|
| Push each edition down two lanes, or ask two neighbours at once | not built: a second copy for most peers, liars or none |
| Remember who withheld, across epochs | not built: by arithmetic a peer fetches about 17 editions an epoch and has 22 lying neighbours, so it learns slowly |
| **Ask the next after one round trip** | pulses already measure it |

A liar can make its own link seem slow, so the wait is at most twice what a quick link takes. The edition's spread under `siege` went from 0.74 s at the median to 0.31, and at 1,000 simulated peers from 0.82 to 0.36.
An honest neighbour that is late now costs a second copy, but no signature check. We have not measured how often that is over long links.

## Both together

`siege`, from `e984d4d` to `046417e`, in turn on one machine, with no violations:

| seed | flag p50 (s) | flag p99 (s) | mean CPU (%) | kB/s in |
|---|--:|--:|--:|--:|
| 9311 | 1.42 to 1.18 | 2.38 to 1.82 | 2.07 to 2.14 | 190 to 202 |
| 9312 | 1.48 to 1.11 | 3.11 to 1.71 | 2.07 to 2.04 | 195 to 201 |
| 9313 | 1.44 to 1.17 | 2.51 to 1.84 | 2.04 to 2.01 | 208 to 209 |

On a machine that is too full (320 nodes, seed 1) a draft was no worse: a p99 of 40 s and no violation, against 69 s and 8 late counts. That is one run each, and says little more.

## Not done

At 1,000 peers the longest step in the tail is now the tips', which wait up to 300 ms for company at each of two hops. Sending them at once would take about 70 more frames a second, by arithmetic: a tenth of a node's CPU, which a full machine does not have.
