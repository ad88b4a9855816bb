# Who says that an item is popular

The baseline listed an item when a majority of its committee said so. With a third lying, one committee of 21 in
nineteen is the liars', and [we watched one](baseline-under-attack.md) list items that nobody had received. Liars
need no luck for that: they choose the fingerprint, and so the committee. We weighed four ways to decide a listing.
The jury is the design's; we built it and the first, and **did not build the other two**.

The chances are arithmetic (`3af02e5:docs/results/odds.py`), with exactly a third lying. For delays, 5% of the honest are down too.

| | majority alone | larger committees | every peer checks proofs | jury |
|---|---|---|---|---|
| size, at 1,000 and 400,000 peers | 21; 40 | 160; 320 | 21; 40 | 168; 320, with 86 panels |
| false listing, 1,000 peers | 2.5 of 47 committees can, always | 3.4e-6 a roster | never | 2.7e-7 an epoch, 0.028 a year |
| false listing, 400,000 | 95 of 10,000 can, always | 3.5e-7 a roster | never | 2.4e-8 an epoch, 0.0025 a year |
| an item is held up for an epoch, 1,000 | 0.10 | 1.1e-4 | 4.7e-10 | 6.8e-5 |
| the same, 400,000 | 0.058 | 7.6e-7 | 3.7e-18 | 1.5e-6 |
| copies of each report | 21; 40 | 160; 320 | 21; 40 | 21; 40 |
| links to mates | 20; 39 | 159; 319 | 20; 39 | 20; 39 |
| signatures that every peer checks | 11; 21 an entry | 81; 161 an entry | one a holder: 4 or more; 1,201 or more an entry | 85; 161 an edition |

## What each would cost

For the arithmetic we take 260 entries a second at 1,000 peers: a `siege` run there showed about 21,000 distinct entries, first
listings and recounts, for 80 s of mail. A signature or a report is about 70 bytes.

- **Majority alone**, measured with no liars ([baseline.md](baseline.md)): 3.2% of a core and 125 kB/s at 200 nodes, and it did not
  carry 400 on 32 cores. By arithmetic, 1,000 would have every peer check 2,900 signatures a second, in 200 kB/s.
- **Larger committees**, by arithmetic: every peer stores, syncs and signs for 7.6 times as many reports. Bundles came to about 40 kB/s at a peer that
  we sampled in that run, so 300. A verdict's certificate grows as much. With 159 mates it is no longer true that a peer has few links.
- **Every peer checks proofs**, by arithmetic: the only one with no chance of a false listing, and the simplest. At 1,000 peers the
  smallest proofs come to 1,000 signatures and 73 kB a second, and a count needs all of its holders, so several times that. At 400,000 one
  proof is 84 kB or more, so each listing a second costs every peer 84 kB/s and 1,201 checks. It does not reach the size that we are building for.
- **The jury**, measured: the first version took 2.3% of a core and 107 kB/s on the baseline's trace of 200 nodes, and no more at 600. At
  1,000, under `siege` and across three sites, a peer takes 3.2% and 219 kB/s ([many-machines.md](many-machines.md)). One certificate covers up to 512
  entries, so everyone but the jurors pays for editions, not for entries.

## Under attack

Measured on real processes, as violations of `listed`, `count` and `not_listed`. The baseline's networks had 100 nodes and a seed picked to
have a captured committee. The jury's had 200 and seeds that we did not pick, so the columns are not the same trace. The baseline's own breaking
seeds are regression tests, which the jury passes.

| | majority alone | jury |
|---|---|---|
| `frame` | 0, 0, 234 | 0, 0, 0 |
| `flood` | 0, 0, 40 | 0, 0, 0 |
| `silent` | 20, 4, 0 | 0, 0, 0 |
| `siege` | 13, 1, 40 | 0, 0, 0 |
| `hostile` (the jury's without its two cuts) | 14, 101, 587 | 0, 0, 0 |

## The choice

The jury pays for a large majority once an epoch, not once a committee, and only for items that are popular. Small committees
do what one honest member is enough for. The price is a second stage with its own attacks ([editors.md](editors.md)), uneven load, and a
chance of failure that is drawn anew in every epoch.

That last is the weak figure: 2.8% a year at 1,000 peers, if a full third lies all year. Fixed large committees do better, as they are drawn
once a roster. A jury of 240 would make it 2e-5; we have not measured one. For a network that stays near 1,000 peers, having
every peer check proofs is a fair rival, which we would build and compare first.
