# Who checks which signatures

## The problem

Signatures took 2.4% of a core at an honest peer among 400 real processes, and the aim was 1%. **That aim is missed.**

## The count

Each second, before the changes below, on the trace of [the narrow jury](narrow-jury.md) with seed 71. It has only campaigns, so the rows for reports and receipts are low.

| | ordinary peer | juror | each takes, alone on a core |
|---|--:|--:|--:|
| certificates checked: 2.5 of listings, and 0.5 each of recounts, pulses and heads | 4.1 | 4.1 | 0.83 ms |
| keys added up for those | 620 | 620 | 1 to 1.5 µs |
| checks of a committee's votes for a head | 0.06 | 0.06 | 0.83 ms |
| votes signed | 0.6 | 3.7 | 0.14 ms |
| votes decompressed | 2.7 | 6 | 0.016 ms |
| Ed25519: proofs, a third of it first proofs | 11 | 1,925 | 11 µs |
| a member's own proofs | 140 | 137 | 11 to 20 µs |
| spot checks, and own batches | 60 | 60 | 20 to 28 µs |
| receipts and seals | 56 | 50 | 16 to 25 µs |

A certificate's check has one hash to the curve, one decompression, two subgroup checks and one product of two pairings, which is 85% of it. In a node on a full machine it takes over twice as long as alone.

## What each change gained

| change | before | after | measured by |
|---|--:|--:|---|
| [The narrow jury](narrow-jury.md): proofs' signatures a second, at the mean peer | 842 | 507 | that trace |
| A fallback recounts only what the home has not: a member's checks for its own proofs | 137 | 79 | the same |
| and kB/s of recounts | 44 | 38 | |
| and simulated CPU, % | 2.74 | 2.54 | |
| Each sum of keys is made from the last: a head among 1,000, in ms | 2.30, 2.62, 2.59 | 1.53, 1.32, 1.50 | `BenchmarkCertificates`, in turn, on a busy machine |
| a narrow jury's certificate | 1.11, 1.28, 1.31 | 1.21, 1.04, 1.22 | within the noise |

**The twin** left a recount to the home for 2 s, which is as long as the jury lets it gather. So it verified and sent nearly all of them too. Waiting longer is not enough, as a growing campaign is always news.
It now notes the count that it has, and proves only if the list lacks that one 4 s later.

## Not built

The gains are arithmetic, in percent of a core at the mean honest peer among 1,000, on a full machine.

| | gain | why not |
|---|--:|---|
| A listing doubles as a pulse | 0.11 | A juror that is stuck must refuse pulses, and would then sink listings |
| Hold pulses, heads and recounts, and check them with the next listing | 0.15 | Each is then 0.4 s older at every hop, and later ranks propose it again |
| A beat of 500 ms | 0.11 | It adds 0.1 s to the p99, which misses its target too |
| Recounts gather for 4 s | 0.05 | 480 long proofs would be demanded at once, beside first proofs |
| No subgroup check of the summed key | 0.04 | It would rest on the authorities' check alone. Checking each key once costs more in a short run |
| Precomputed lines | 0 | [The summed key is new each time](bls.md) |
| Only some seats of the home prove a recount | 0.05 | Jurors would fetch the same bytes from each other, and later |
| Jurors remember whole proofs, and not each report's hash | 0.02 | Only a tenth of the peers now judge |
| Ed25519 and pairings with AVX-512 IFMA | most of the rest | We know of no library for Go that has it |
