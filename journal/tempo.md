# The tempo

**The problem.** The only brake was [the pace](strain.md), which holds back first tries. Those are the useful work, and the smaller part of the cost.
A cut tipped machines that were 58% busy [for as long as mail flowed](three-sites.md), and slow cores listed a quarter of their best at five times their capacity (L130).

**The choice.** One number, from 1 to 4, stretches beats and waits, and heartbeats carry it. Above 2 work is put off, and the pace falls only after that. [core.md](../docs/core.md#when-there-is-too-much-to-do) has the rules.
Its main sign is how late ticks begin. Drivers now time each tick from the start of the last, so the core sees that for itself, in the simulator too.
It replaces the driver's crowded flag, the timers of being pressed, and `flow.Slowdown`. We meant it to replace putting the list first and the roles' own cases too. **Those remain, and the flow control has grown.**

Each figure is one run, on cores whose siblings other work kept busy. Many changes to the roles lie between the rows, so only a row's own pair shows a gain.

## What a longer tick saves

Two real networks of 63 peers side by side, under `siege`.

| tick (ms) | CPU of an honest peer | frames a second | flag p50 (s) |
|---|--:|--:|--:|
| 50, 100 | 3.95%, 3.64% | 204, 169 | 0.7, 0.9 |
| 100, 200 | 3.55%, 3.06% | 152, 115 | 0.9, 1.5 |
| again | 3.24%, 2.92% | 147, 125 | 0.9, 1.5 |

Linux favours a process that has slept, so the median tick is at most 4 ms late at 69% busy, and only 10 to 27 ms on a full machine. The busiest peers starve first.

## Steps

*Five times* is the listings in `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity`, which needs 1,228. *The cut* is the late items in `TestFullMachinesRecoverFromACut`.

| change | gain |
|---|---|
| Longer ticks alone | five times 680; the cut 12 |
| The pace is capped from a strain of 0.9, not 0.4; last epoch's mail need not wait for room | the cut 28 → 9. Long ticks alone make a strain of 0.4, and the cap held back only the largest relay |
| Half as many turns, and no syncs for seals | the cut 15 → 4 |
| Mail that comes between ticks may take 150 ms before budgets shrink | the cut 1 → 0 |
| A starved peer that is stale or has a backlog takes 32 reports between ticks | five times 987 → 1,606; at twenty times 33 → 1,157 |
| Short heads and ballots have 8 kB of room in a full window | twenty times on thin lines: 1.1 to 1.8% stale → under 0.3%. It was the third size tried on those seeds. Two fresh ones had 0.4 and 1.0% |
| On full lines turns keep their length, and shares stop only while mail is held back | the slowest listing after that surge, on those two seeds: 7.3 and 9.5 s. Now 3.9 to 4.5 s on four, two of them fresh. The p99 after a split: 4.9 → 7.2 s |

One change before the last, five times passed two fresh seeds. The cut passed one of them, and **had one late item of 1,163 on the other**. With machines a quarter slower it has 62, so L130 stays open for those.

**Making mail wait has a price.** At five times, intake alone took three fifths of the cores, for reports that would not be sent. Now the relay's calls wait, and get 429 after 30 s.
The simulator charges about 78 µs for an observation, where one profile of real processes shows 42. We left that price.

## Real processes

32 peers at two hops, of which a quarter urge, are left one core for two epochs.

| offered to each, a second | listed a second: before | after | of the best |
|--:|--:|--:|--:|
| 70 | 51 | 61 | 100% |
| 350 | 28 | 58 | 95% |
| 1,000 | 12 | 44 | **72%** |

After the last, the backlog kept four cores full for two more epochs. **So full speed an epoch after the relief is missed there.** To be quicker would drop mail.

| `siege` on 8 cores, which carried 150 in calm | flag p50, p99 (s) | violations |
|---|--:|---|
| 160, two sevenths cut off for 15 s: before | 6.2, 43.5 | 40 listed, 11 count |
| after | 3.2, 9.0 | none |
| 200, with that cut | 6.4, 29.6 | **21 listed, 404 count** |
| 220, four runs as the work went on | 4.7, 18.6 at first; 1.5, 4.6 at last | up to 487 listed; none in the last |

## What failed

| tried | outcome |
|---|---|
| Long ticks when lines are full | They save no bytes, and a head takes a dozen of them: 2.5% stale, for 1.7% |
| Late ticks in place of the list's age, as a sign | 27% stale in `TestAFullMachineStaysCurrent`. Half the limit on lateness did not mend it, and left five times at 1,183 |
| Four times the roles' budgets in a long tick | Slow peers under a flood were stale again and again, we think because one tick counted as a pause |
| Those 150 ms for every crowded peer | Slow peers under a flood had ticks of 600 ms, and broke promise 1 |
| Ticks go first only once they are overdue, after 64 reports | Eight calls had begun their turns by then: the 987 above |
| One call at a time in the simulator (`141e52a5`) | That held up any starved relay. Its stamps came two epochs late, and up to 24 items were lost on another seed |
| No spares at the slowest tempo | the cut 0 → 11, and more bytes |

`TestFullLinesKeepPromiseOneThroughARestart` has little margin: one count of 4,192 was late in two of three versions of the code. We suspect that the tempo, which stays over 2 for 14 s after a strain, delays recounts.

P22 and P12 are not mended. A peer with a hundredth of a core is too few to slow the others, and P12's burst needs more signatures than its machines can check.

## The tick's own cost

It is not worth a change. Among 180 peers the queues, the survey and the pace together take about 0.1% of a core, of 3.7. In hundredths of a per cent:

| workload | all | the largest |
|---|--:|---|
| idle, 200 peers | 105 | frames 38, for 85 to 97 a second each way; BLS 15 |
| `siege --rate 50`, 66 peers | 626 | Ed25519 146; allocating and collecting 75 |
| `siege --scheme claim`, 36 peers | 1,614 | Ed25519 406, of the liars' true claims; allocating and collecting 377, of which no place has an eighth |
