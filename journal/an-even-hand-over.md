# An even hand-over

## The problem

Each roster version [deals nearly every report to other keepers](what-a-version-moves.md). Under streams every link handed over all its shelves at once. `TestARosterChangeMakesNoBurstOfWork` allows twice the calm's traffic in any 2 s, and saw 9.8 times.
It had been replaced by a test that judged only what clients see on half-busy machines, and that failed one run in three. So the old test is back, and both must pass.

Dealing a report anew costs about what its first delivery did. At half the calm's traffic the last epoch takes two to move, which is all that promise 1 allows. So pacing alone cannot work: nothing may wait for the hand-over.

## Options

These were weighed by arithmetic, and only the last was built.

| option | why not |
|---|---|
| File under both versions for an epoch, as the old plane did | The plane counts under one version, and that is much of its simplicity. It does nothing for a longer window |
| Pace the cursors of the second lane | A Level waits for that lane, so no member could sign a count until all had moved |
| A fourth lane, paced | A cursor goes oldest first, and cannot take one item out of turn |
| Send each new report back to its former keepers, who prove | It touches no old shelf. But those are no committee now, so it needs routes, allowances and provers of its own |
| Send items with two holders first | One old report and three new ones still wait |
| **Keep old rows off the streams, and log each again when its turn comes** | The lanes stay as they are, Levels come at once, and any order is possible. It costs a note of about 25 bytes for each row |

A peer deals its window in two epochs, newest first. A home **recalls** each item that gains a report, from a former keeper on its own path, and those rows go first. Recalls add 4 kB/s to a calm 125.

## What each change gained

These are multiples of the calm's traffic among 66 peers under `siege`, with the test's seed. Each row is one run, and has all above it.

| change | worst 2 s | the epoch after | the epoch before |
|---|--:|--:|--:|
| at `c298dc54` | 9.8 | | |
| paced dealing, and recalls | 4.0 | 1.6 | 2.1 |
| credit that starts at 64 rows (then in every session), four Wants from a suspected link, and bans of varying length; no dealing until most streams have begun | 2.1 | 1.6 | 1.3 |
| the pace is reached over 10 s, in place of that wait | 2.0 | 1.6 | 1.3 |
| the last seconds' unsaved reports are asked about over that time | **1.8** | 1.6 | 1.3 |

Another seed of the simulator gave 1.8 too. CPU peaks at 1.6. The p99 time to score was 3.5 to 3.8 s in all of these, on the simulator's slow links.

**Most of what was left after pacing was not the hand-over.** We split the traffic by kind, version and sender.

- A version gives each forger new neighbours. Each of those granted 2,048 rows a lane, found a forgery, and then wanted all of them again: 300 kB/s for 2 s.
- All forgers had been shunned in the first second, so all came back in the sixtieth, with a minute of true mail each. That doubled the traffic an epoch before the change.
- A version ends all open seals. Their holders asked again at once, and a seal has its reports dealt, so four seconds of mail moved in one. We had blamed the walk, and slowing that gained almost nothing.

`TestHalfBusyMachinesGetThroughARosterChange` allows a p99 of 10.7 s and 0.29% of stale answers. The first, third and last of those changes gave 8.2, 8.3 and 7.1 s, and 0.16, 0.29 and 0.11%, with no violation. It had been 10.4 s.

## What went wrong

- **Tallies were stale until their reports had moved.** A member of the home cannot sign a count of reports that it lacks. A new test found that at once. Having a question recall the item would race the question's 2.5 s, and load old shelves at both ends. So the asker shows the home the reports that it has verified.
- Spreading the Asks of *all* unsaved reports kept jurors behind after an outage, and `TestANetworkOutlivesItsFoundersInTime` failed. A backlog now asks at once.
- Credit first began small in every session. `TestAttacksReachHonestPeers` then saw 769 of the 1,320 fakes that it wants on the wire, and one scene on full lines took 8.3 s where 7 are allowed. Only a new version has all forgers arrive at once, so the rule is now for its first 10 s.
- Leaving recalls of listed items until the pace is reached gained nothing: 1.7 with it and without, on a later commit.
- A rewrite kept all notes, so a long window would have gathered one for each row and version. They now go with their rows.

## On real processes

These have the settings of `init`, a third lying with 33 fakes a second each, and 32 cores. Each is one run, without the audit, just after the changes above.

| scene | nodes | busy | p99 to score (s) | broken promises |
|---|--:|--:|--:|---|
| `peak` | 420 | 52 to 85% | 3.4 | none |
| `churn` | 700 | 68 to 92% | 4.5 | none |
| `rosters` | 420 | 80% before the change | 107 | 6,768 items late, and every peer stale |

In the first two only the four seconds in which nodes restart are slow, and most so after a wipe: the median goes from 1.1 s to 2.1 and 3.0. We did not trace that. The third run's host also withheld about 3% of its CPU.

**A version's provers took a window of junk for mail.** We expected the hand-over, and the queues showed 209,000 proofs among 100 nodes. A new prover has no levels, and begins with a sweep, so no holder stood out.
By itself, one proved 527 fakes in 3 s, where the last had proved 163 in 30. It now takes over the last one's levels. A prover that has just restarted still has none.
With that, 80 nodes on six shared cores had a p99 of 17 s and 29 late items, and got through the change. That is no controlled comparison: the run before had 100. A simulation of 36 showed no difference.

**`rosters` still fails.** With all of these changes, at `09a9905a`, 500 nodes over four epochs had a median of 1.3 s and a p99 of 21 s, with 3,672 violations among 5,885 items, and 348 of `stale`. We did not trace that run. One more of 80 nodes got only two cores, and was stale from its start.

A peer that does not keep up now also halves its pace in each beat, since a long window can be any number of times its mail. That was not measured apart.

**Tallies could be stale for good.** A model that had not written the code saw two committees of three never inherit, after seven versions, a wipe and disks that hung. Its scene did not repeat.
We found one way to that end. A peer released earlier versions once most of its streams had inherited, and in a small network those are its mates. A slower committee then had nobody to ask, and pacing makes committees slower.
It now waits for every neighbour that says it has not inherited, for up to 96 epochs. `TestACommitteeThatHasInheritedWaitsForSlowerOnes` fails without that. We have not shown that it was this run's cause.

## What is left

- **A long window still costs much.** Promise 3 wants every report at its new home within three epochs, so a window of W epochs adds W/2 times the plane's calm traffic for two. It is even, and slows while a peer is pressed, but it is not small. It has not been timed with a full window.
- Visits are not paced. They wait until the window has been dealt, and then carry only names.
- A recall finds no honest former keeper on any honest member's path about once in 2,000, in committees of 16 with a third lying. That item waits for the walk, as do many after an exodus, and its old counts on shelves that are not in memory.
