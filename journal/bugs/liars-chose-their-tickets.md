# Liars chose their claims' tickets, and proved any count (K5)

**Tests:** `TestLiarsCannotRaiseACountByChoosingTickets`, `TestAHolderHasOneTicketForAClaim` and `TestDrawnClaimsProveAFairCount`
in `internal/rules`; `TestNoTicketCanBeChosen` in `internal/lab/check`.

**How it showed.** Among 10,000 peers, the claims of 384 liars were a valid proof of a count near 10,000.
The checker excused it: it gave every attacking liar the lowest ticket there is.

**Cause.** A large count is estimated from how low the tickets are, and nobody could check how a claim's ticket was made.

**Fix.** Wherever a count can rest on tickets (by default, from 1,025 peers), a claim carries its holder's ECVRF proof of the
roster's seed and the fingerprint, and its ticket is that proof's value. The checker works out liars' tickets like anyone's.

**Not taken.** A public hash would let a spammer mail only the relays outside the sample. The hash of a signature can be ground,
since an Ed25519 signer picks its nonce. Without the seed, liars could enrol keys that suit one fingerprint.

**What remains.** Liars can try many made-up fingerprints. A count 25% too high takes about 100,000 tries, each a draw by
every liar. They cannot do that for anyone else's mail.

**Cost.** Where claims are drawn, one takes 155 bytes and not 75, 117 µs to verify and not 14, and 109 µs to make and not 13.
By arithmetic a juror among 400,000 peers could then verify about a third of the planned listings under `claim`.
Stamps, and default networks of up to 1,024 peers, pay nothing.

**Found by** a review of `2365766`.
