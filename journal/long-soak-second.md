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
| 7307 | a listing lasted 13.5 s of the 14 that were owed | a prover tries only the epochs in which reports are dated, and not the next, in which they still count | **open** |
| 2677 | the same | the checker dates a paused holder's stamps from its waking, by when they had expired | **open**, in the checker |
| 2542 | a member signed a count of 0 after giving a receipt | half of the peers were wiped at once; not traced | **open** |

## The slow clock

Two people mended it in the same hour, in two ways:

- **An offer from the future counts as a gap.** It cannot be stored, but it is not forgotten. This also covers a clock that stays slow.
- **Compare anew when the clock leaps forward.** This covers a member that has dated its own start by the wrong clock.

We took the second out as redundant, and every test passed. A reviewer then showed a member that called itself caught up with none of its reports. So both stay, and the test has that case.

For the epoch, a starting peer now gives none while its neighbours' clocks show its own to be wrong. The cost is that such a node answers nothing until its clock is put right.

## The slow machines

A peer's budgets are in fixed prices, so a slow machine does all that a fast one does, in longer ticks. Under a flood the ticks grow to seconds, and heartbeats wait with the rest.
The limits that decide `stale` do not grow. So the peers say `stale`, which is true, but promise 1 is broken. Sending long proposals as bulk did not mend it. We have tried nothing else.

## A second soak

After the fixes we ran new seeds, from 20,001, at `6cfa8ec`. The shares that finished had 9,264 seeds, and 23 failed; one more failed in a share that did not. No wrong clock gave a wrong answer.
But the soak had become harder meanwhile: networks of several hops now have a third of liars, and not a seventh. We replayed ten of the failures at `8d1565c`, before the fixes, and all fail there too. We read four:

- 24573: two peers had only 16 or 17 neighbours, and nine were silent, so they were stale for good. 20896 and 20741 also have stale peers in networks of that kind, but we did not trace them.
- 21054: half of the peers were wiped during a cut. One was soon level with most of its neighbours, and answered without two entries. A neighbour's inventory of updates does not say whether that neighbour has itself caught up, as one of batches does. That is the likely cure.
