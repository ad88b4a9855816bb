# What a juror verifies, and when a listing waits for it

## The problem

Among 600 with the settings of `init`, a juror took 9% of a core where other nodes took 4.2, and 3.3 of that was Ed25519. Among 3,000 the juries collapsed. Among 200, the slowest 1% of the items came at a change of jury.

**We hoped to find reports that are verified twice, and there are few.** By arithmetic a jury among 600 is sent 1,450 new reports of real campaigns a second, and 470 of junk. The profile shows about 2,000 checks, at 16 µs each, of which a third is decoding a point.
So the aim of halving a juror's cost is missed. What is left is the junk, the size of a batch, and the draws.

## What each change gained

| change | gain | measured by |
|---|---|---|
| Draws are checked only in proofs whose counts rest on tickets. Where all holders report, that is a proof of 384 | From 1,025 to 35,000 peers, a report costs a juror, a carrier or a prover 15 µs and not 165. A juror as if among 3,000 verified for 2.1% of a core and not 7.3, but that shape still filled its machine and broke promises | arithmetic; one run each of 420 real nodes, on commits with other changes between them |
| Loud recounts of over 32 holders have an eighth of a share to themselves | From 334 such reports a second to 42, which is a seventh of a juror's checks among 600. A large relay's short recount no longer waits 24 s behind each | arithmetic; `TestALargeRelaysRecountWaitsBehindNoLongOne` |
| A batch has up to 1,024 signatures, and not 512 | 18.4 µs each and not 22.1, in a full batch under 1,000 uneven keys | one benchmark, on a busy machine |
| A jury halves its waits for its first 1.2 s. **This was reverted:** see below | p99 to score 1.50 → 1.30 s, and 1.22 → 1.18. CPU rose by under a hundredth | two seeds of `siege` among 45 in the simulator, with five epochs of 15 s, and without its flood and its rare items |
| The juror who has a first proof first sends it whole to its mates and the lead | p50 0.81 → 0.71 s, and 0.78 → 0.70; p99 1.29 → 1.25, and 1.17 → 1.13. A peer gets 0 to 4 kB/s more | two seeds among 80, in the simulator, before the lead was sent it too |
| The lead asks a rival proposer for a proof last | Rivals got no votes in `TestRivalsGetNoVotesAndADeadLeadCostsOneWait`, where they had had 21 | that scene |

Liars who make junk with fewer holders still have the whole share of recounts verified, so the second gain is for this flood and not for the worst.

**Why a push helps.** A ballot waits until its newest entry has reached nearly every honest voter. By names that took 250 ms, where the votes alone take 100. Leaving new entries for the next beat would only move that wait.
Each juror may push a few proofs a second, and none once the tempo has slowed. In a small or idle network all get a proof at the same moment, and pushing is then only waste.

### The last four together

These are 200 real nodes on 32 cores, under `siege` with the settings of `init` and 33 fakes a second, for two epochs of 15 s, with no audit. The commits took turns, and no run had a violation.

| seed | p50, p99 and most before (s) | after | CPU before, after (%) | kB/s before, after |
|--:|--:|--:|--:|--:|
| 5101 | 0.93, 1.52, 1.78 | 0.82, 1.34, 1.69 | 6.3, 6.1 | 394, 404 |
| 5102 | 0.89, 1.36, 1.60 | 0.85, 1.40, 1.69 | 6.0, 6.0 | 381, 391 |
| 5103 | 0.87, 1.33, 1.50 | 0.84, 1.42, 1.70 | 6.0, 6.1 | 384, 398 |

The median gained in each pair. **The p99 was worse in two of three,** though all three were under 1.5 s. The slowest 1% are all buried, and they wait 0.3 s in the mean between reaching a committee and being proved. We did not trace that.

## What lost, or was not built

| idea | result |
|---|---|
| [The halved waits](trials/a-jurys-opening.patch) | They make two or three more certificates in an epoch. `TestABusyJuryIsNarrowFromTheStartAndCertifiesAboutOnceABeat` allows 60 in 20 s, and had 61 with them and 59 without. `TestAJuryIsNarrowAgainSoonAfterACut` also failed with them, by one wide ballot 13 s or more after they had ended, so probably by chance. The tail at a lying first rank is therefore back, and the real runs above were not made again without them |
| The lead asks two jurors for each proof | No change in the scene of rivals. Eleven liars fill both places, we think |
| Weights of 64 bits in a batch, and not 128 | 17.3 µs and not 18.4, which is too little for the margin that it gives up |
| Each juror checks 32 reports of a long proof, at random | Not built. By arithmetic it saves two fifths among 1,000, and more beyond. But a count would be only within a quarter of what was proved, and an honest juror could be banned for passing on a forgery that it had not drawn |
| A recount carries only its new reports | Not built. It saves bytes, and no checks: a juror already skips the reports of an item's last proof |
| Fewer jurors verify a recount | Not built. While liars bury, a ballot needs nine tenths of the honest ones |

**Beyond 35,000 peers every draw is still checked,** since a ticket then decides who may report. So is each in a proof of a whole sample, which takes 60 ms.
