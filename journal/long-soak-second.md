# What a long soak found in the second protocol

## The problem

A few hundred seeds of the soak passed. We ran seeds 1 to 10,044 at `0f813e0`, and stopped when the shares of 48 machines, 8,928 seeds, had finished. In all, 19 failed.

## What they were

| seeds | what happened | cause | now |
|---|---|---|---|
| 4327, 6618, 7345, 7909, 9412 | a wiped peer answered from a list with holes, and was not stale | its clock was slow, so it ignored offers as being from the future, and took itself to be level | fixed |
| 348, 1381, 6216, 7478 | a wiped peer's epoch went back | its slow clock was its only floor, since most neighbours had been wiped too | fixed |
| 1091 | an item's listing was broken | it had a wrong clock too; not traced | passes |
| 4941 | a count was too high | it was true: a padding liar had added its own claim, which the checker expects only of `inflate` | the liar is mended |
| 2061, 3189, 3401, 5565, 7257 | peers were stale for long, and items late | a flood of claims, on machines 20 to 30 times slower than ours or on lines of 2 Mbit/s | **open** |
| 7307 | a listing lasted 13.5 s of the 14 that were owed | a prover tries only the epochs in which reports are dated, and not the next, in which they still count | fixed |
| 2677 | the same | the checker dates a paused holder's stamps from its waking, by when they had expired | the checker is mended |
| 2542 | a member signed a count of 0 after giving a receipt | every honest member of its committee was wiped | [the checker asked the impossible](#a-committee-with-no-honest-disk) |

## The slow clock

Two people mended it in the same hour, in two ways:

- **An offer from the future counts as a gap.** It cannot be stored, but it is not forgotten. This also covers a clock that stays slow.
- **Compare anew when the clock leaps forward.** This covers a member that has dated its own start by the wrong clock.

We took the second out as redundant, and every test passed. A reviewer then showed a member that called itself caught up with none of its reports. So both stay, and the test has that case.

For the epoch, a starting peer now gives none while its neighbours' clocks show its own to be wrong. The cost is that such a node answers nothing until its clock is put right.

## The slow machines

A peer's budgets are in fixed prices, so a slow machine does all that a fast one does, in longer ticks. Under a flood the ticks grow to seconds, and heartbeats wait with the rest.
The limits that decide `stale` do not grow. So the peers say `stale`, which is true, but promise 1 is broken. Sending long proposals as bulk did not mend it. [The cause was mostly another](slow-machines.md).

## A second soak

After the fixes we ran new seeds, from 20,001, at `6cfa8ec`. The shares that finished had 9,264 seeds, and 23 failed; one more failed in a share that did not. No wrong clock gave a wrong answer.
But the soak had become harder meanwhile: networks of several hops now have a third of liars, and not a seventh.

| seeds | what happened | cause | now |
|---|---|---|---|
| 21054 | a wiped peer answered from a list with holes | it was level with most of its neighbours, but they had been wiped with it | [fixed](#starting-together) |
| 20039, 20896, 21325, 21368, 21747, 22845, 23017, 24573, 25668, 27776, 28025, 28445 | two or three peers were stale for good | with about 20 links, liars were half of their neighbours. We read 24573; the rest have the same signs | [refused](#too-few-links) |
| 24597, 24986 | a report that only liars had signed for was never counted | it was not probed for again | [fixed](#probes) |
| 26037 | the same | we think that none of its paths was honest, in a committee of nine with six liars | [mended later](#no-honest-path) |
| 20289, 20741, 21269, 21805, 21881, 23801, 26353, 29457 | stale peers, late items | a flood of claims on slow machines, to judge by their traces | as [above](#the-slow-machines) |

### Starting together

An inventory of updates now says whether its sender has caught up since its start. A starting peer that has this from under half of its neighbours waits three seconds more,
and for as long as updates keep coming. Waiting for half of them without limit would be safer, but then a network could never start, or come back from a total outage.
The cost is that a whole network takes up to three seconds longer to start. Followers had a copy of these rules, and now share them.

### A committee with no honest disk

In 2542 seven members of ten were wiped, and the other three were liars. The seven saw what they would if those three were honest and had nothing, and the audit demands an answer then.
We considered having empty members count for nothing. But then a network whose nodes start over some minutes would give no tallies for two epochs, nor would half of the committees after such a wipe.
So the checker now excuses a low count if every honest member has lost its disk, and none had an epoch in which to get the report back from a signer. Promise 3 speaks of a third.

### Too few links

Promise 4 obliges a peer to say `stale` when most of its neighbours are silent, and among 34 honest peers two are over 5%. No rule can mend that; only more neighbours can.
`init` and `roster draft` now refuse fewer links than twice the liars, up to the default of 64. The soak's networks with a third of liars have just that many, so a third of their pairs
of peers are not neighbours, where it was over half. Those with a seventh of liars keep 20 links. The rule is not in a roster's validity, since tests need sparse networks.

### No honest path

Call a holder stranded if liars hold some item's home, and sit on every one of its paths there. They give it a true receipt, so it never tries a fallback.
We had `init` refuse small committees, and gave the soak committees of 13 in place of 9. A reviewer showed that this hides the case, and does not mend it.
These were counted from the layouts, with a third of liars drawn at random:

| networks | how many | with a stranded holder |
|---|--:|--:|
| the soak's sparse ones, with 20 links and committees of 9 | 4,978 | 56 |
| the same seeds with committees of 13 | 4,978 | 0 |
| the default sizes, 130 peers | 6,000 | 2 |
| the default sizes, 200 peers | 2,000 | 2 |
| the default sizes, 1,000 peers | 600 | 1 |

The soak lost the case partly because a holder skips the path to a neighbour. That became 57% of its ways to other committees, and was 31%.

The two rosters of 130 were simulated (seeds 889 and 3878), with liars that `drop`. Each of 40 items went to the stranded holder and three others, which is just enough to be popular.
8 and 4 of them were never listed, which breaks promise 1. A cure must send some copies by way of another committee even after the home has signed. [Detours](detours.md) do, and the soak has committees of 9 again.

### Probes

A holder probed again when all its neighbours were back after a cut. That missed three cases:

- **24597:** it had just started, and sent before most links were up. A start now counts as a cut.
- **24986:** liars fell silent during the cut, so the neighbours were never all back. Any gain of an eighth now counts as a heal.
- **A test with one honest member,** which failed once when timings shifted: the link to that member was reset as the report went. A path whose first link has broken is now probed again.
  Probing every path for every report would be simpler, but would more than double the probes.

## While mending those

We ran about 5,700 new seeds on the code of the moment, from 40,001. Over half were picked for having several hops, or a quarter of their peers crashed at once. Two failed:

- **45815** had a home of nine with six liars. Two of the paths to its three honest members had a liar on them, and the third a peer that was paused. That is [the open case](#no-honest-path).
- **50534:** a wiped member signed a count of 0. Its clock was so slow that it took itself to have started before the network, and to have missed nothing. It now believes that only if its neighbours bear out its clock.

Another 32 seeds, all under `claim`, were stopped after 45 or 90 s and not judged.
