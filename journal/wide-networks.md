# Where the bytes and seconds went, at 400,000

## The problem

The first full runs missed most targets: 179 kB/s for an ordinary peer, 1.3 to 1.7 MB/s on panels and the jury, and
42 to 49 s to flag at p99. We logged every bundle, proof, proposal, finding and entry of a run, item by item, and read the slow ones.
Figures are measured in `tallylab sim large` unless they say arithmetic. Each is of one run, and runs of different code
do not get the same items, so differences under a tenth mean little. [docs/scale.md](../docs/scale.md) has the final ones.

## What we found, and changed

**The way back was another way.** A report that only one peer holds was bundled 2.5 times. Lanes corrected digits in the
same order in both directions, so a receipt passed two committees that its report had not, and met a liar 56% of the
time (arithmetic). The holder then sent again, and to the fallbacks. Raising digits in the opposite order makes the way back the same.
[Our first estimates](long-lanes.md) had assumed that it was, and no test said so. Now one does.

**Receipts for called reports.** A called report cost 3.4 kB on its 15 lanes, and 6 kB or more in receipts (arithmetic).

| | for | against |
|---|---|---|
| one aggregate signature | a sixth of the bytes | a second key for every peer, and a pairing for each receipt |
| a short answer with no signatures | cheap, and keeps retries | any liar on any of the lanes can forge it. Our liars would not have, so it would have looked fine |
| send again while the item is unlisted | needs no answer | doubles the cost of every campaign that grows slowly |
| **no answer, and 21 lanes** | 99% arrive at once, so no listing waits 13 s for a retry | a called report is never `saved`; an unlucky committee costs an epoch |

The base sample keeps its receipts. A listing needs nine reports in ten, which 21 lanes give unless 27 or more of the committee's 40 lie:
about one in 100,000. With 38% lying or down it is one in 100 (both arithmetic). So the next epoch's try takes every lane.
Counts are now raised by an eighth, not a quarter: with the coarser step we saw one 23% low at 10,000 peers, and with the finer 12%.

**Editors raced.** Many entries were in two editions, and a panel made 1.5 findings a second where we meant 0.5. An editor
noted a proposal only when it voted, a slot or more after it came. And a ballot on findings takes a second, so
the rule against 1.5 s of quiet fired while one was open. Editors now note a proposal when it comes, and follow
one closely only if news has waited twice as long. A juror went from 1,420 to 620 kB/s, and editions from 1.4 to 0.65 a second.

**Provers starved.** A turn's budget held one long proof on its four lanes, and every member picked the same. Others
waited up to 25 s behind it. A turn now holds four, on two lanes each. A proof is cut to its lowest T tickets where the rest add nothing.

**Findings were lost.** The two desks are the same all epoch, with about eight honest lanes between them, and a finding took half of the lanes.
A lost one cost 6 s, and then every editor proposed it again. Now it takes all.

**A panel's desk got each proof twice**, shared and then proposed. Sharing it only with the next 13 editors took
the busiest from 1,330 to 1,050 kB/s, and 86 panels in place of 76 to under 1,000. That makes a captured panel 13% likelier.

**Two panels were too few at 10,000.** We had sized them by T, but a large item's proof has 512 reports however low T is.
At full load they missed 1,315 of 9,140 items, with starved provers too; that run had never been made. There are now 12, if the network has room.

**A count came late.** Once every run went on to its last deadline, `courts` failed: two of 207 counts came 0.4 and 5 s late, with
epochs of 60 s. A large item is estimated only in a later epoch. There we waited a third of the epoch for its sample, then called it, and
a guess that was too low or a restart added 20 s more. Members now call 16 s sooner if the sample is already too large for the
listed count. The same command then passed, but its second epoch has other items, and we did not measure the slack that is left.

| an ordinary peer, kB/s in the third epoch | 10,000 | 400,000 |
|---|---|---|
| before | 460 | 179 |
| no receipts for called reports, and shorter proofs | 461 | 115 |
| editors that race less | | 105 |
| the same way back | 313 | 88 |

## What we did not do

**Drop a flooding neighbour's link.** Under the aimed flood the worst-placed member gets 3 MB/s, nearly all of it straight from lying neighbours.
An honest hop passes about 16 KiB of a forged flow before it closes it, so four times that would convict the neighbour,
after 18 s of this flood (arithmetic). That would have met the target in our run. But a liar could send junk that nobody inspects
in place of fakes, and a mistake in the rule would let liars cut honest links. What bounds a lying neighbour is the link's reading limit.

**Shorter entries.** Naming an item that was called before by 8 bytes would save about 11 kB/s (arithmetic). An edition would then no longer prove a listing by itself.

**Spread the recounts.** Large items are all called again a third of the way into the next epoch, so a panel's work comes in a lump.

## A wrong turn

Parcels were taught to go straight to a neighbour while we were measuring, and a simulated holder said that it heard every
peer. Some of its parcels would have passed no liars at all. We stopped those runs, and it now hears only its neighbours.
