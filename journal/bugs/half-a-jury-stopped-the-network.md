# Pausing half of a jury made every peer stale (K7)

**Narrowed.**

**How it showed.** With no liars, 87 of 500 peers were paused in each epoch, and everybody was stale for 27 s of a minute. By luck alone, with a silent third, that was 7 epochs a year.

**Cause.** An item had one jury, which is known in advance, and nothing stood in for it.

**Fix.** Each epoch has a stand-by jury, which takes a jury's proofs after 4.5 s without its checkpoint. That is one more jury that liars might hold, so the default
`jury_size` went from 160 to 180, and from 320 to 360 at 400,000 peers. Below 360 peers there is no room for a stand-by, and the jury has four fifths of them: half of that is over 38%.

| 1,000 peers, a third lying | before | after |
|---|--:|--:|
| a captured jury, in an epoch | 2.7e-7 | 1.2e-7 |
| epochs a year with no listings, by luck | 7.2 | 0.00002 |

**What is left, and why.** Knocking out half of both still stops the network: 190 peers of 1,000. Each further stand-by raises that by 95, and needs larger juries again.
Only juries that cannot be known in advance would end it, and those need a source of randomness that the network lacks. It costs time, and no right answer.

Each further stand-by is also one more jury that liars may hold, which would buy time with wrong answers. One jury of four fifths of the peers ends both faults, [at a cost](liars-who-hold-a-jury-list-anything.md) that only small networks can bear.

**The stand-by came too late for skewed clocks.** The test of 500 peers flipped between builds. We saw no failing run, but in a passing one a fifth of the peers were stale for up to 0.95 s as the stand-by took over,
and promise 1 needs an epoch with no such wave. A pulse is fresh for 9 s, of which clocks can take 4. The call took 4.5 s, and linking and the ballot 1.9 more.
The last jury pulses for 4 s into the next epoch, and that put the call off too. Now it does not: the stand-by's first pulse came 3.6 s sooner, and nobody was stale. A jury that fails within its epoch still costs such peers a second.

**Tests.** `TestTheStandByBeginsWhileTheLastJuryCoversForIt`, `TestPausingHalfOfAJuryDoesNotStopTheRest`, `TestTheStandByListsForAJuryThatIsKnockedOut`, `TestWithNoStandByHalfOfAJuryIsMoreThanPromiseOneAllows`.
Open: `TestKnockingOutAJuryAndItsStandByDoesNotStopTheRest`.

**Cost.** An eighth more jurors. Below 360 peers a jury may have 290, and a proposer links to them all. In `steady` on 400 simulated peers, `flag_s` p50 went from 1.24 to 1.30, and CPU and bytes did not rise.

**Found by** a review of `2365766`.
