# BLS against Ed25519

## The problem

A receipt is signed by most of a committee, and a certificate by most of a jury. With Ed25519 each signer adds 64 bytes.
BLS signatures add up to one of 48 bytes, but a check takes a pairing. Every peer gets about six certificates a second.

## Measured

Milliseconds on one core of a busy machine, the best of five runs; the worst was up to a third more
(`go test ./internal/network/sig -bench Signers -cpu 1`). Ed25519 is checked as a batch. One signature takes 0.14 ms to make with
BLS and 0.010 ms with Ed25519; checking one alone takes 0.80 and 0.026 ms.

| signers | bytes, with a bitmap: BLS; Ed25519 | aggregate | verify: BLS; Ed25519 | with keys not seen before |
|---|--:|--:|--:|--:|
| receipt, 11 of 21 | 51; 707 | 0.16 | 0.85; 0.17 | 1.3; 0.22 |
| receipt, 21 of 40 | 53; 1,349 | 0.35 | 0.85; 0.27 | 1.5; 0.41 |
| certificate, 81 of 160 | 68; 5,204 | 1.2 | 0.94; 1.1 | 3.8; 1.6 |
| certificate, 161 of 320 | 88; 10,344 | 2.6 | 1.1; 2.0 | 7.4; 2.8 |

## What follows, by arithmetic

- **Certificates:** BLS wins on both counts. Six a second are 0.5 kB/s and 0.7% of a core at 161 signers, against 62 kB/s and 1.2%.
- **Receipts:** BLS trades CPU for bytes. At 1,000 peers a holder gets 14 a second: 0.7 kB/s against 9.9, and again at each
  hop that passes them on. Checking one in eight takes 0.15% of a core against 0.03%; checking all, 1.2% against 0.24%.
- **A false vote is dear.** It spoils the aggregate without naming itself, and checking 161 votes singly takes 0.13 s.

## Details

- Decoding a key takes about 0.04 ms, so up to 8,192 are kept decoded. An epoch's juries at 400,000 peers have 2,560.
- Votes and keys are decoded without a subgroup check; it is made once on each sum. What is left of aggregating is
  a square root for each vote, 0.016 ms.
- Precomputed pairing lines gave 0.70 to 0.81 ms against 0.76 to 0.82, since the summed key is new each time. We left them out.
- gnark-crypto does not multiply in constant time, and a juror votes several times a second. On a machine shared with an attacker
  that could leak the vote key. It would not give away the Ed25519 key, as both are hashed from one seed.
