# A seed in place of the beacon, and sizes by version

## The problem

Testing from outside found two ways in which a network's founding doomed it.

- Found it with 5, join 10, and stop three founders. The founders kept [the beacon](beacon.md), so epochs stopped and everyone went
  stale. New keepers needed a beacon from the last 288 epochs, so after a day nothing could revive it. `doctor` did not say why.
- Sizes were in genesis. Grown to 1,000, that network still had 5 jurors, captured in 21% of epochs, and a listing took 601 holders.

The second protocol puts tickets in the evidence, so the beacon had one job left: to keep juries unknown until their epoch.

## Where juries could come from

None of the first three was built. Their figures are from the design's simulation and arithmetic.

| source | bias | how it fails |
|---|---|---|
| the last jury's aggregate signature | unlimited, by choosing signers | permanent capture in 18% of layouts at 1,000 peers |
| one leader's unique signature | 1.5 choices an epoch | releasing it late forks the chain |
| the beacon, reshared automatically | none | one capture, 0.03 a year at 1,000, is permanent; an exodus still loses the key |
| **the roster's seed and the epoch's number** | the choice of a quorum | juries are known in advance |

We chose the seed. The odds against a third that was fixed beforehand are the same, and it needs nothing from any peer. The price is notice:
at 1,000 peers a lying third lacks 29 jurors of a majority in a typical epoch, but 10 in the best of a week and 4 in the best of a year
([arithmetic](../docs/security.md#juries-are-known-in-advance)). So `doctor` asks for a new seed after a week.

## Making the seed

It must come after the member list, or a drafter could arrange the list to suit it; and nobody may pick it. So it is a hash of
values that a quorum of the authorities can each make in only one way.

- **ECVRF, not BLS.** Both are unique. ECVRF works with the Ed25519 keys that genesis already names, and is in a library that we already use.
- **Two rounds.** One round would be easier: let the signatures be the draws. But with three authorities there are three quorums, so one
  signed list would have three seeds, and whoever passed it on could split the network. Naming the quorum in the draft cures that,
  but then one absent authority blocks a version to which the others are already bound. So draws come first, and signatures cover the seed.
  `roster sign` does whichever is due: with two of three it is run three times, not twice.
- **The first epoch is not drawn over.** A draft that ran out of time while collecting draws can be made again, and has the same ones.
- **The first version is no exception.** Genesis names its member list, and not its seed, so the founder picks nothing.

What is left is the choice among quorums, 3 for two of three and 10 for three of five, which multiplies the odds of a bad seed by as much.

## Sizes

Each version has its own, from its length. The design gave four columns, and we needed every size between them.

- The rate is a power of the honest holders of an item that is just popular: all report up to 117, half at 333, a fifth at 1,333.
  Past that the reports stay at 267. It goes by holders and not by peers, so high thresholds make a small network sample.
- `need` is the first number above nine tenths of the expected reports, lowered until a popular item is missed at most once in 100,000.
  That one rule gives all four of the design's values: 4, 31, 128 and 206.
- The old test of thresholds asked for room for liars to receive twice their share of a rare item. The design's own sizes for 400,000 fail it
  (1,067 against 1,030), so it now asks for room for their share, and the commands print the odds.
- Odds use floating point, which may differ between machines. So sizes are written out in the roster, and peers check them with whole numbers only.
- Thresholds that the authorities chose carry over to the next version; other overrides do not. Otherwise a choice made for 5 peers would again outlive them.

## What it cost

A member's line grows by 96 bytes for its vote key: 38 MB at 400,000 peers, in memory as well as on disk. One version can add about 13,000 peers, down from 30,000.
Founding 10,000 peers in one process takes 0.57 s on four cores, or 0.07 s with stand-in keys (measured).
