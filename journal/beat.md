# One lead, and a beat

## The problem

Every certificate costs every peer a pairing, a sync and some frames: about 2 ms. Among 1,000 simulated peers under `siege` there were 7.3 a second, and under `hostile` among 64 up to 18.
At 958722a the first rank proposed every 200 ms. A later rank proposed whatever had waited a round trip longer, and with it all that the first was about to.
A liar in the first rank had its own half of the entries certified five times a second, and every other entry waited for the first honest rank, all epoch long.

## What was tried

**A beat of 500 ms for the first rank alone.** In `sim siege` among 48, seeds 71, 72 and 73, loaded CPU went from 3.25, 3.12 and 3.09% to 3.10, 2.92 and 2.90.
The median time to flag went from 0.56, 0.58 and 0.48 s to 0.65, 0.70 and 0.59. It broke `TestFullLinesKeepPromiseOneThroughARestart` and nine scenes, and left the later ranks' and the liars' certificates as they were.

**One vote in a beat, for whoever asks first.** Not built: two proposals would split the votes, and a liar could arrange that in every beat.

**No vote for a proposal that leaves out what is overdue.** Not built: liars can show a proof to the voters and not to an honest proposer.

**A lead that passes by certificates,** which we took (`juror/turns.go`). Whoever last had a plain listing certified goes first, and the rest keep their order.
Only the lead gets votes at once. Another gets them when the lead is late with one of its entries, so a change of lead is a majority's word that the old one failed.
Jurors who disagree about the lead misjudge one turn, and the next update mends that. We did not rotate the order from the lead on, as a disagreement would then move every turn.

## What it gained, alone

`tallylab trace NAME --nodes 64 --rate 42 --epochs 5`, without its flood and its items of under three holders, in `tallylab sim --calm`. That is 48 listings a second. Each is one run.

| | pairings a second | simulated CPU, % | flag p50 (s) | p99 |
|---|--:|--:|--:|--:|
| `siege`, seed 71 | 6.4 → 3.9 | 4.20 → 3.85 | 0.53 → 0.64 | 1.12 → 1.22 |
| `siege`, seed 72 | 6.3 → 3.9 | 4.16 → 3.82 | 0.52 → 0.63 | 1.01 → 1.29 |
| `hostile`, seed 71 | 18.1 → 6.0 | 6.12 → 4.51 | 0.57 → 0.67 | 6.57 → 3.73 |

Of the 3.9, listings are 2.4; recounts, pulses and heads are 0.5 each.

## What failed

- **We let the lead propose at once after a lull.** A liar's shortest proof was then listed before an honest member's longer one had come (`TestOlderEvidenceDoesNotHoldACountDown`). Entries gather for 200 ms at least, as before.
- **We kept the rule that any rank gets votes once its jury has been idle for a second.** In a quiet network a former lead could then race for the lead. It now holds only for pulses.
- **Ticks that came a millisecond early made the beat 450 ms.** It is now reckoned from half a tick before.
