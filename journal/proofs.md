# Proofs of 1,201 holders

## The problem

At 400,000 peers a listing takes T = 1,201 reports of 74 bytes: 89 kB, and 17 ms of a core at the
14 µs that we measured for a signature in a batch. 50,000 popular items an epoch is 167 a second, so one
jury would receive 15 MB/s and need 3 cores, against a budget of 1 MB/s and half a core. And that is with one proof an
item. Figures here are arithmetic unless they say measured; `3af02e5:docs/scale.md` has the experiment.

## Shorter proofs

**Succinct proofs** (Approximate Lower Bound Arguments, Compact Certificates) open a random few of
a prover's reports. They prove "more than m" only if the prover has r times m, and then take about
`bits / log2 r` openings. The design hoped for a few dozen. But T is nine tenths of what a just popular item has:

| what must be proved | r | openings for 128 bits | 80 | 40 |
|---|---|---|---|---|
| T, from all 1,333 holders | 1.11 | 851 | 532 | 266 |
| 800, from all 1,333 | 1.67 | 174 | 109 | 55 |

A liar can grind the challenge offline, so 40 bits is no soundness, unless the jury draws it in a further
round trip. The first row saves a factor of 2.3 at 80 bits, before Merkle paths, and only if no report
is lost; with one in twenty lost r is 1.054 and it takes 1,050. The second gives up "never listed under T"
for "never under 800", which is less than a rare item has once liars hold their share. A count's estimate needs its 512 lowest tickets as well.

**Checking in shares.** If each juror checks 300 of the 1,201 in secret, a proof with 12 forgeries gets the 54 honest
votes that liars lack with a chance of 5e-33. But one with a single forgery always does, so T is no longer
exact; and every juror still receives it all. It saves CPU, and bytes are the tighter limit.

**Aggregated signatures.** Half-aggregation of Ed25519 would save 32 of the 74 bytes, and none of our libraries has it.
BLS stamps would cost a pairing each, as each signs another message.

## More juries

| | each juror receives | every peer receives, in certificates of 10.8 kB |
|---|---|---|
| one jury | 15 MB/s | 11 kB/s, at an edition a second |
| 76 juries, an edition each every 2 s | 0.2 MB/s | 410 kB/s |
| the same with aggregate BLS certificates | 0.2 MB/s | 4 kB/s; but 38 checks a second are 4% of a core, and every peer needs a second key |
| **76 panels under one jury** | 0.2 MB/s on a panel; 0.4 MB/s on the jury | 11 kB/s |

We took the last. It needs no new cryptography, a panel is the jury's own code, and editions and
`tallyfold verify` do not change. It costs a second ballot on the way to each call and each listing.
There is a panel for every 16 holders of T, so a panel's work does not grow with the network. The
jury's does, by a certificate for each panel every 2 s, up to the limit of 256 panels. At 1,000 peers there are none.
(We [later](wide-networks.md) made it one for every 14, and at least 12: so 86 where this file has 76.)

A finding could have travelled inside the jury's proposals. Then an editor would get it from its lane,
from its mates and in the proposal. Jurors fetch it once instead, and proposals name it.

## Soundness

An honest juror signs an entry only if it has checked the proof, or a panel's certificate for it. So a
false entry takes a lying majority of one of 77 bodies. With a third lying, 161 liars among 320 has a
chance of 2.8e-10, so the union is 2.2e-8 an epoch: 0.2% a year, where one jury has 0.003%. A
`jury_size` of 360 brings it to 0.02%. With 38% lying or down, some body lacks a majority in one epoch in
1,500; its items wait for the next epoch's.

The ordinary simulator runs panels on small networks (`tallylab trace NAME --panels 3`), with liars that
forge findings, name ones that do not exist, and show a finding to only one of the two desks.

## What went wrong

An editor leaves out what another has proposed, unless its own is better by a quarter. But it noted a
better one as proposed only if it was twice as good. Between the two, every editor proposed the item
again until the finding came; we measured the same entry seven times in one second's editions. The two
tests now agree where there are panels, and the jury names no finding that adds nothing to those before it.

## What is not stopped

A lying editor need not wait 2 s, and can have a finding certified in each of its slots. The desk drops
those with no news, but a liar on the jury can offer them to the others: up to 100 certificates a second, or
1.1 MB/s. A captured panel could send any number. We have played neither.
