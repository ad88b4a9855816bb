# Sending each report once

## How we knew

At `ebeea3c`, with 1,000 nodes on 32 cores, taking reports at a lane's end, keeping mates' bundles and
checking receipts came to about a quarter of a node's CPU, and bundles were its largest stream of bytes.
Half of all that was repetition: a holder reported an item again in its second epoch, to a new committee.

## Options

| | Saves (by arithmetic) | Costs |
|---|---|---|
| Count across a boundary by tips alone | half | promise 1 would rest on tips, which are in memory and unacknowledged |
| Draw committees every k epochs | (k-1)/2k | old beacons must be kept, and every k'th epoch has the whole burst |
| Index last epoch's bundles again in the new tally | bytes, not the indexing | two indexes pointing into one log |
| **Draw them once for a roster version, and let a tally inherit** | half | no second draw for an unlucky item; one more epoch kept |

We took the last, where the second draw matters least: every holder reports, and lanes have one hop. A sample needs
a fresh beacon, and long lanes fail too often to give up a second try. The version that sends twice is `2d38e9a`;
the change is `ac96584`. What the fixed draw costs in odds is in `3af02e5:docs/security.md`.

Measured under `siege` at 1,000 nodes, one run each: the median time to flag was 32 s in the last run before, and 8.4 s in the first run after.
The machine was full both times. `3af02e5:docs/performance.md` has a comparison made in turns.

## What we nearly got wrong

- **Only evidence dated in an epoch can be inherited from it.** Anything older expires, and a tally's index had no dates. One bit does.
- **That bit must be part of a slot's key.** Otherwise a liar replays a holder's older report, which is true, takes the
  holder's slot, and the holder is not counted in the next epoch. So a holder can have one slot of each kind.
- **An epoch can have no beacon,** if the keepers were cut off for all of it. Then nothing was sent in it, and the holder must send after all.
- **The oldest tally would have been short,** once the epoch that it inherits from was dropped. That one is now kept, and not answered for.
- The first run broke promise 3 eight times. The audit asks about a report's last epoch, and the checker took receipts from
  the epoch before for the wrong report. It now wants the sender in the tally of the epoch that was asked about, which tests inheritance.

## What it uncovered

Two fault tests then failed: a count stuck at 4 of 6, and an item not listed after a heal. We did not prove that the second draw had been hiding them,
but the repairs that it left were too slow for short epochs. Bundles are now passed on among mates, so reports
that liars scatter over different members meet within seconds; probes come every 0.4 of an epoch, not 0.8; and a
holder tips again when it is back in touch. [long-soak](long-soak.md) has the rest.

Across machines, two runs at `7ea02a1` then each lost one buried item's reports in a cut: a count stayed at 11 of 15, and an item with four holders was never listed.
Both of a bundle's probes had been spent during the cut, by holders that still heard most of their neighbours; the second epoch's report used to cover for that.
We made it happen in the simulator, with 150 peers, 500 such items, and a third cut off for 20 s: 14 were lost in 12 seeds. Probes are now made again when editions
resume, and none was lost in 38 seeds. `TestBuriedItemsOutlastACut` kept a seed that failed without that, until the next change to the protocol moved its draws; `TestProbesAreMadeAgainAfterAnOutage` now stages it, with no luck needed. The random soak could not have found it, as its networks are too small to need lanes.
