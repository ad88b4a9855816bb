# The beacon

## The problem

An item's committee is a hash of the item and the epoch's beacon. Whoever knows a beacon early can
grind fingerprints onto a committee that liars hold, or pick recipients with lucky tickets. Whoever
can withhold it stops the epochs. And peers with different values would count in different
committees. So we need one value an epoch that a third of the peers can neither foresee, bias nor
stop, and that costs the other peers next to nothing.

## Options

| | why not, or why |
|---|---|
| a hash chain from genesis | everyone knows the whole future |
| commit and reveal, or a hash of many signatures | the last to speak chooses between outcomes, and peers must agree on who spoke |
| drand's public network | a trust root and a dependency outside the roster; a lab could not run offline |
| **threshold BLS among keepers** | the value is unique, so it needs no agreement and anyone can relay it |

The keepers are as many as a jury (160 at 1,000 peers, 320 at 400,000), drawn by a beacon, and a
majority makes the value. We did not build the first three.

## The library, and what a group holds

The design measured a check at 1.0 ms with gnark-crypto, 1.1 with blst (cgo), 1.35 with kyber and 2.4
with circl. With kyber, 32 of 64, one share took 3.1 ms to check and `Recover` 103 ms, since it checks
each. So we use gnark-crypto, and combine before we check.

Checking a share against the polynomial's commitments means evaluating it first. We measured that at
degree 80: 1.3 ms with gnark-crypto, after parsing 81 points, and 63 ms with kyber's circl backend. So
the roster lists each keeper's key instead. That is 15 kB at 160 keepers where commitments would be
8 kB, and needs no cache: a peer parses one point for each check.

Measured, in ms on one core of a shared machine, the range of three runs
(`go test ./internal/network/beacon -bench . -cpu 1`). Only combining depends on the number of keepers;
the other differences are the machine's noise.

| keepers | sign | check a share | combine a majority | check the value |
|---|---|---|---|---|
| 160 | 0.17 to 0.18 | 1.0 to 1.1 | 7.4 to 8.8 | 0.92 |
| 320 | 0.15 to 0.18 | 1.4 to 1.5 | 17 to 20 | 1.3 to 1.4 |

gnark-crypto does not multiply in constant time. A keeper signs once an epoch and sends on its next
tick, which leaves little to time, but it is a weakness on a machine shared with an attacker.

## The protocol (`internal/count/keeper`)

- A keeper signs epoch e a quarter of an epoch before it begins, or 3 s if that is less, so that
  nothing waits for the value. It does so only if its monotonic clock agrees that the time has
  passed: a wall clock that jumps ahead cannot run the epochs ahead.
- Shares go to one committee, chosen by the epoch's number, and not to everyone. Any one honest
  member of it is enough. Each share is also signed with the keeper's peer key, so a false one has
  an author.
- A member combines first and checks once: about 9 ms at 160 keepers, where checking 81 shares first
  would add about 85. Only if the result is false does it check shares, a few each tick, and it
  ignores from then on the keepers that it catches.
- The value, 48 bytes, is flooded on the links. Every other peer pays one check an epoch.

## Making the key

`init` deals the first key, so the founder could know the future. A later roster names new keepers,
who run Pedersen's key generation from `drand/kyber/share/dkg` (`internal/network/ceremony`).

The library assumes that everyone hears the same messages. Over a shared folder with deadlines they
do not: a cheat who posts just at the deadline is seen by some, the keepers end with different keys,
and it can do so at every attempt. We considered running the ceremony over the overlay, but that needs
Byzantine broadcast, for something done a few times a year. Instead one authority closes each round
with signed minutes, and every message is signed over all the minutes before it. The convener can
spoil a ceremony, but a keeper that is left out stops rather than reveal anything.

Reading the library gave us three more rules:

- It finds keepers by their public keys, so an enrolment carries a proof of possession.
- Its threshold defaults to a majority of those present. With a third absent, liars could be half of
  those. We set it to a majority of all who were drawn.
- A keeper always counts its own deal. So it gives up if its own message is not in the minutes.

A ceremony is mostly evaluating polynomials at small numbers, which kyber's constant-time circl backend
does 50 times slower than gnark-crypto (63 ms against 1.3, above). By arithmetic, 160 keepers would
each spend 20 s on that, and 9 minutes more if a third complained of every honest dealer. So we wrote
a small adapter from kyber's group interface to gnark-crypto. With it a whole ceremony of 160 honest
keepers took 432 s of CPU, or 2.7 s a keeper (`go test ./internal/network/ceremony -bench Ceremony/160`).

## What remains

- The last dealers to speak can choose, by dropping out, among some joint keys. That is known of
  Pedersen's protocol, and does not help them foresee a signature.
- Whoever drafts a roster chooses among the last 288 beacons for its seed, which multiplies the chance
  of a bad draw of keepers by as much.
- Keepers absent from the ceremony have no share, and so count against the beacon as liars do. The
  commands print the margin.
- If a majority of the keepers lose their shares for good, no new seed can be made, and the network
  must be founded again.
