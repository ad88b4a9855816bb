# Ed25519 for receipts, BLS for certificates

## The problem

The design signs both with BLS, whose signatures add up into one. A check then costs the same for any number of signers, but that is a pairing.
[bls.md](bls.md) has the measurements of both, and this page the choice. We built one side of each, and worked out the other from those figures.

## Receipts

A holder gets about 14 receipts a second, each from 11 signers.

| at 1,000 peers | bytes, over two hops | CPU |
|---|--:|--:|
| Ed25519, all checked | 21 kB/s (measured) | 0.24% |
| BLS, all checked | 8 kB/s | 1.2% |
| BLS, one in eight checked | 8 kB/s | 0.15% |

We took Ed25519. Checking one in eight means that a report is not known to be saved until a client asks. Then a read must verify, and may send the report again,
which the first core did and its review called surprising. A checker outside the project can also verify Ed25519 with any standard library. The price is 13 kB/s, a tenth of a peer's bytes.

## Certificates

Every peer checks five to nine a second, from 81 signers at 1,000 peers and 161 at 400,000. With Ed25519 that would be 26 to 90 kB/s more, for the same CPU or twice as much. We took BLS.

It has costs that we underrated:

- Checking certificates is a fifth of a peer's CPU (measured, 1,000 processes).
- Every peer holds every peer's BLS key: 37 MiB at 400,000. The design keeps them on disk, and we have not built that.
- One false vote spoils a certificate without naming itself. The proposer finds it by halving, in about 14 pairings, and then ignores that juror.
