# Junk at 400,000 peers: offers, and what is still slow

This follows [large](large.md). Every figure is from `tallylab scale junk --for 17s --homes 3 --size jury_size=80`, simulated, with one seed.
Liars make 550 true proofs of 16 kB a second for each jury, against 21 real ones. A juror can verify about 95. The run ends 25 to 37 s after each real item.

## The problem

Members sent every first proof to every committee of the jury. Junk filled a juror's link, and queues on the way dropped proofs without regard to price.
Only a juror sees enough proofs to know which holders are loud, so the choice has to be its own.

## What we tried

| | real items unlisted at the end | a juror's bytes | a carrier's bytes, and CPU |
|---|--:|--:|--:|
| send every proof (`aa55c8b`) | 75 of 257 | 12.3 MB/s, its whole link | not kept |
| the last peer on the path offers the holders, and the juror fetches (`e7357f7`) | 99 of 243 | 4.9 | 1.2 MB/s, 21% |
| **the prover offers, along the whole path** (`2bf26b9`) | 66 of 253 | 4.9 | 0.26, 7% |
| and junk is called loud as soon as the allowance runs down | **14 of 253** | 6.4 | 0.29, 8% |

The design proposed the last hop. It freed the juror's link and listed no more, because paths converge: the peers before the last hop were then the ones that dropped proofs.
It also needed a rule against liars who replace a held proof with a louder one. The prover holds only its own.

Offering along the whole path costs two more crossings. Under `siege` the p99 went from 3.8 to 4.1 s (6 to 9 items), and from 4.0 to 4.4 s counted from the proof (about 300).
Proofs of up to 2 KiB are still sent at once, so at 1,000 peers only long recounts are offered.

**Our wrong guess was that bytes were the cause.** With the links free, a quarter of the real items still waited. They shared proposals with junk, which counted as quiet until four times the planned level.
Jurors that are full verify different junk, so those proposals got no majority. Junk now gets its own proposals from twice that level.

## What is missed

The target is 20 s, and items that come as the flood begins take up to 35 s. A new jury knows nobody as loud, and by arithmetic it takes 15 s or more of verifying junk to learn. That repeats with each epoch.
Passing levels from one jury to the next would end it, but they would have to be believed. We have not tried that, nor played a whole epoch.

## A proposer's bytes

A proposer sent each juror the update as well as the proposal. It now sends the update only to the committee that it spreads from, and to the other proposers.
At 1,000 peers it sends 1.8 to 2.1 MB/s where it sent 3.1. At 400,000 it still sends 2.4, and we have not traced why.
