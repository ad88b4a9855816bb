# A jury is sent what it is about to certify

**The problem.** After a site cut among 1,000 peers, a juror received 185 kB/s of recounts for as long as mail flowed, and in a later run 517.
Members sent their whole backlog to each epoch's jury, and every voter verified it, whether or not a ballot came of that.

**The choice.** A member only offers its recounts while the jury is late, and always offers what may be junk. A voter notes the offer, and requests the proof when a proposal names it.
Only proposers request such proofs sooner. So the lead's ballots set the jury's work, and all voters work on the same items. A member reads and verifies a proof when it is first requested.

Each figure is one run, on cores that other work shared.

## What each change gained

| change | where | before | after |
|---|---|--:|--:|
| Recounts on demand (`fb8c0cec`) | recounts sent to a juror of a jury that certifies nothing, with 200 waiting: `TestLateJuriesAreNotEachSentTheBacklogOfRecounts` | 301 | 0 |
| Junk on demand (`a7d2a39c`) | `siege --scheme claim`, 64 real peers on 8 full cores: first proofs and offers, kB/s | 217 | 82 |
| | a juror's verifying, and a prover's, in % of a core | 2.6, 2.0 | 1.8, 1.4 |
| | p99 to flag; late listings; late counts | 34 s; 23; 41 | 14 s; 0; 44 |
| A recount follows a late listing by 3 s, and does not wait for the retry's timer (`8044092e`) | 200 real peers on 8 cores, cut for 15 s: late counts | 98, and 9 | 40 |

The second pair of runs has a few other commits between them. The last row is within the noise; `late-jury.txt` shows the seconds that it saves.

In calm nothing is gained. With the listings of 1,000 peers on 126 real ones, 5% of the proofs that jurors received were repeats. A juror took 3.1% of a core more than an ordinary peer, as before, of which signatures were 1.7 to 1.9.
**So the aim of 2% is missed.** It has to check each report of each campaign once, and a third of that is decoding a point.

## Rules that went

- The prover proved a lower count first when an item's holders were loud. The jurors' choice does that, a try later.
- It kept a list of what to hand to the next jury. A first proof's next try now simply comes before the epoch's end.
- It remembered which recounts had given way, and exempted the next epoch's entry. A pressed member now sees no news in a count that adds a quarter or less, unless that crosses the bar.
- Jurors kept announcements in a list of their own before fetching them.

## What failed

| tried | outcome |
|---|---|
| Never asking mates who have not announced a proof | On thin lines the median voter lacked one to three proofs of a ballot, and a tenth waited 1 to 4 s for them. `TestThinLinesRecoverFromASplit` failed, so that rule stays |
| Offering small recounts under pressure, and leaving them to the jury | After a surge on thin lines the slowest listing took 9.9 s, and 6.5 without them |
| An item's first proof and its recount as two cases (`7ed17494`) | 22 lines shorter, but an item with only a long proof then waits as a recount does. `TestOlderEvidenceDoesNotHoldACountDown` and `TestAFloodOfClaimsBuriesNothing` failed |
| Sparing the proposer for longer, the more a voter lacks | With 2,000 items at once and a narrow part one vote short, it served each of the rest 935 proofs and not 987. Both took 4.9 s |

**We guessed that first proofs needed a window too,** and drafted one. But the lead proposes a whole backlog of those at once, so a voter needs them all anyway.

## Not built

The gains are arithmetic, from a trace of `siege`.

| | why not |
|---|---|
| No recount while the list has four fifths of the holders, in calm too | Items of five holders are 31% of the recounts, but 3% of their new signatures. And the promise would then hold only if nearly every report arrived |
| Only a third of the seats prove | A member spends 0.11% of a core on verifying its proofs. Two thirds of the voters would fetch each proof, a round trip later. Verifying on request spares the twins and the retries |
| Jurors sample a long recount | It saves about an eighth of the signatures, and changes the odds |

**Claims still fill a machine,** mostly with the members' flood. **`junk` in the slice of 400,000 is still not measured:** with a jury of 80 it passed 6 GiB after ten simulated seconds, and we ended it.
