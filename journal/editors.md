# Editors: how a jury gets its work

[listing.md](listing.md) says why there is a jury. This is about its inner workings, which decide
how long a listing takes once someone has the proof.

## The problem

Every edition costs every peer a certificate: 85 signatures, 5.6 kB and about 1.4 ms. So editions
must be few. But a third of the editors lie, and the number that matters is the 99th percentile, so
there must always be another editor close behind. The options below were compared by arithmetic.

| Option | Wait for an honest editor, p99 | Editions a second | Why not |
|---|---|---|---|
| One editor a second, drawn from the jury | 4 s | 1 | most of the target gone |
| Five fixed editors, all sent every proof | none, unless all five lie: one epoch in 240 | up to 10 | a whole epoch with no list |
| **A committee of editors, 250 ms each** | 1 s | 2 to 3 | |

The editors are one committee, the **desk**. That fits the overlay: every peer has a direct link to
one of them, they all link to each other, and a committee always has an honest member. An editor
skips its slot if the one before was used and nothing has waited 300 ms. Measured at 1,000 peers
with a third lying: 1.9 editions a second.

## Two kinds of proof

First listings are small (4 reports) and urgent; counts are large (a fifth of all mail, 2,800
reports a second) and have two epochs. If all editors were given both, each would receive about
600 kB/s. So only urgent proofs are shared around the desk. A count goes to one editor, just before
its slot, from the member of the item's committee who sits at the same seat. That is a direct link,
and since the seat changes every slot it is also the staggering that the design asks for.

A count is proved again only when it has grown by a quarter, and has stopped climbing or waited a
third of an epoch.

## What lying editors did

- **Filled their slots.** Our first jurors passed a proposal on after checking only its signature,
  to save time. The liars sent 1 MiB of counterfeits, or one true proof 512 times, in a third of all
  slots. Jurors now parse first, refuse repeats, check one report of a large proposal, and drop one
  that is mostly old news. An editor that has signed a forgery is ignored for the epoch.
- **Proposed, and sat on the certificate.** Honest editors held an item back for 900 ms when
  someone else had proposed it, so as not to certify it twice. Bait cost each item that, once. With
  no liars the median time to flag was 1.0 s, and under siege 1.7 s (1,000 peers on 21 machines,
  before the machines ran short of CPU; we did not separate bait from the liars' other effects).
  Now such an item is no reason to propose, but rides along with any proposal that is made anyway.

## Skipping bad editors did nothing

A flood raises the time to flag by a few tenths of a second, and we took the cause to be lying editors'
wasted slots. So we let an editor use its slot up to four early, when those before it had been silent
or refused. In the simulator (`flood` and `silent`, 64 peers, three seeds each) p99 under `flood` was 2.84, 2.83 and 2.89 s
without, and 2.74, 2.83 and 3.03 s with; `silent` was as flat, and bytes rose by up to 6%. We threw it away, uncommitted, and [came back to it](standing-in.md).

## The end of an epoch

A new jury sits every epoch. Had the beacon come at the boundary, everything would have waited for
it, and with 20 s epochs a one-second wait touches 5% of items: the 99th percentile would be the
beacon's. So keepers sign 3 s early, evidence counts as older than the beacon only with that margin,
and in the last 1.5 s of an epoch urgent proofs go to both desks.
