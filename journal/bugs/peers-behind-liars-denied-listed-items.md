# Peers that were cut off behind liars denied listed items (A6)

**Narrowed.**

**How it showed.** Seven honest peers reached only liars and each other. The liars passed on every update but one item's. The seven said `not_popular`, and were not stale.

**Cause.** A fresh update showed that a jury was at work, and not that no other update was missing.

**Fix.** Every 2 s a jury certifies a *checkpoint*, which names earlier checkpoints and new updates. A juror votes only if it has all that is named, and nothing that it has had
for 8 s is left out. A peer is current only on a checkpoint of which it has everything. The lab's checker now holds every list that is not stale to that, within 21 s.

**What is left, and why.** Liars who vote on both sides of a cut make a majority with a quarter of the honest jurors. That side sees just what it would if the others had crashed.
To stop it a quorum must be over two thirds, and promise 1 is owed with 62% of the peers. So no certificate can stop it. A lookup asks nobody, so nothing else can.

**What failed on the way.** The first test's liars voted by running honest code that lacked the hidden update, so they refused checkpoints on the large side too, and with 53% out of play all were stale.
They now vote there as the test said, and the first form is a second case, in which both sides may be stale until the heal. A second copy of the list, for what checkpoints name, broke the memory budget of the largest network; it is now a bit on each entry.

**Tests.** `TestPeersCutOffBehindLiarsDenyNoListedItem`, and `checkpoint_test.go` beside it. Open: `TestPeersCutOffBehindLiarsWhoVoteOnBothSidesDenyNoListedItem`.

| simulated, before → after | `stale_share` | `flag_s` p50 | p99 | CPU % | kB/s in |
|---|---|---|---|---|---|
| `steady`, 400 peers | 0 → 0 | 1.24 → 1.25 | 1.70 → 1.85 | 1.10 → 1.17 | 16.3 → 17.3 |
| `churn`, 100 | 0.0040 → 0.0038 | 1.31 → 1.31 | 2.58 → 2.42 | 1.29 → 1.35 | 20.0 → 20.9 |
| `hostile`, 100 | 0.038 → 0.034 | 1.60 → 1.54 | 2.03 → 1.90 | 2.69 → 2.04 | 103 → 100 |

That is `09fc76e` against `c1cfd73`, one run each. The wire format changed.

**Found by** a review of `2365766`.

## Since then

[Witnessed heads](../heads.md) replace checkpoints, and narrow what remains to a cut-off quorum.
The open test is now `TestAQuorumCutOffBehindLiarsWhoVoteOnBothSidesDeniesNoListedItem`.

## An attempt that failed, for P7 and D46 too

A model that judged the open bugs again, and had not written the code, made it at `32c8f12`.

A denial is safe if its sound signers share an honest one with every majority. With a third lying, that takes five sixths of the witnesses, and is one line in `rules/head.go`.
With it the marked tests of all three bugs passed, and lookups still said `popular` with 13 of 34 down.

But a silent sixth then stops every denial, for as long as it likes. Of 361 quick ambushes, 21 failed. In `TestReportsAreSavedWhileLiarsAreSilent` every list was stale, which breaks promise 1. It was not kept.

**No other quorum works.** Listing is owed with 62% of the peers. To share an honest witness with every such set, a denial needs over 38% + 33% = 71%. A silent third leaves 67%.
So two promises conflict: that nodes deny while a third are silent, and that no cut makes them deny a listed item.
