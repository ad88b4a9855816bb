# Porting the lab to the second protocol

The lab's tests were written against the first protocol. The aim was to keep each one as it was, and to let it say what the new core gets wrong.
All figures here were measured, on a shared machine.

## Judging a sample

The first checker knew nothing of tickets: in a sampled run it demanded the brief's 25% of every count. That works only with samples of hundreds,
so its sampled networks had four holders in five report, and took several times as long as the others. Options:

- **Keep the margin, and allow a few misses.** A rare bug would then look like bad luck.
- **Work out the tickets, and allow nothing.** Chosen. A network of 12 peers can now sample, with a proof of 2 reports, and any deviation is a bug.
  The price is a second copy of the counting rule in the checker, and the lab's secrets in the history.

The luck is tested apart, in `internal/lab/odds`. I guessed that a rare item would be listed with odds under 10^-9 even when liars are delivered it too.
At 100,000 and 400,000 peers the sum gives 4.7 x 10^-5, and 40,000 draws at each gave 1 and 4. With honest holders alone it is under 10^-20. Both are published.
Of 800,000 popular items, one had a count over 25% off.

The checker also became stricter in two places. A member may no longer count a liar's report that it has yet to check, since members check first.
And a report may be called `unsampled` only if its ticket says so.

## One range of seeds

The soak had eight ranges of seeds and their sums, and none used `claim`. Now each seed draws its own kind. A seed took 2.0 s of one core on a quiet machine, and later,
with the machine oversubscribed, 3.9 s. So 10,000 take from 6 to 11 core-hours. Only receipts and tallies are really signed.

Networks with several hops or juries at first had a seventh of liars, since we feared that a third would capture a jury, or block every path, by luck alone.
A reviewer tried a third. All 55 seeds with one jury passed, so those have a third again. Of 50 with two juries 3 failed, so those keep a seventh.
In two of the three, liars had 10 of a jury's 18 seats. The third, seed 637, was a bug. A wiped peer whose clock was 34 s slow ignored all offers as being of
epochs to come. When the clock was put right it answered from an empty list, and signed a count of 0. A peer now compares anew after its clock is put forward, as it did when it was set back. [long-soak-second](long-soak-second.md) has the rest of that.

The seeds that once broke a promise keep their traces (`workload.Basic`; a hash holds them). But the simulator draws mishaps and delays from the same
stream as the peers' own randomness, so they no longer replay the old accidents. They are only a few more random runs.

## What the tests found in the core

| test | what was wrong |
|---|---|
| 2 of the first 64 seeds | A wiped peer fetched the list of its clock's epoch, and answered with an earlier one whose oldest entries it lacked. One had a fast clock that was then put right |
| all liars silent, 120 peers | A peer with half of its neighbours silent kept its reports back. An item was never listed, and 96% of reports were saved; now all are |
| a burst of 32,000 campaigns | Members batched reports whose holders had given up, oldest first. 30 s after the relief new reports were still not being saved |
| `hostile`, 100 peers, seed 12 | Reports that only liars signed for during a cut were never sent again. They are now probed for after the cut |
| 1 seed of 400 | A claim that is made under a badly wrong clock has the wrong date, and does not count with the others. Such a claim is now refused |
| one relay at the documented rate; a large relay under `repeat` | A window of 12 KiB on each link, added meanwhile, capped batches: 93% were saved, and some waited 17 s. With 64 KiB both pass |

## Tests that were retired or replaced

| test | why |
|---|---|
| Picked recipients, and the trace's `lowest` and `highest` | Nobody can tell a ticket before the delivery. `TestListingsAndCountsFollowTheSample` took its place, with three planted bugs for its two |
| Patient links, and the cut tests' second run with them | A silent link is closed after 3 s on any kernel |
| Seeds with signed mail, three regressions among them | The `dkim` scheme is gone |
| Panels under random attacks | Panels are gone. The soak has two juries, and the test of a large network's parts has juries where it had panels |
| Remembered beacons | The beacon is gone |
| The soak's separate tests of sampled, slow and starved seeds | The 48 fixed seeds now mix them |
| A burst of campaigns is pushed back, and its bug "the gate never shuts" | A node now takes mail whatever the network's state, so nothing pushes back. See below |

The burst is 8,000 campaigns a second, for a network planned for 167. The old test let nodes refuse it, and demanded that half be listed and all that was accepted be saved.
Unchanged, it failed: all 32,000 were accepted, 7,912 were listed everywhere, and 39% of followed reports were saved. Its replacement declares the burst an overload, which **demands less while it lasts**:
the planned rate of listings (it gets 476 a second), promises 2 to 4, and every saved report in its tally. It demands more afterwards: all is listed and saved from two epochs after the relief.

The test of one overloaded relay kept its rule, half as much again as a node takes, at the new limit: 18,900 messages in 2 s.
The test of repeats kept its limit of 7 s. That was once the time of a second try; a second try now comes after about 3 s, so the test no longer rules one out.
