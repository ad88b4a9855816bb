# What a juror verifies, and tells its mates

## The problem

Among 1,000 simulated peers under `siege`, a juror checked 1,800 signatures a second for its jury, though it remembered those that it had checked. Any other peer checked 220.
First proofs need under 700, so the rest were recounts. It also sent 466 frames a second against 286, most of the difference being names of proofs, to eight mates in every tick.

## What we did

**Three mates in a tick** are told the news of three ticks, in a circle. So a name still reaches nine. The first twelve ranks tell the lead too. A recount on its path waits for the link's next frame.

**A panel for recounts** (`83e55ba5`; [the narrow jury](narrow-jury.md) has replaced it). A certificate takes 95 votes, and all 189 jurors verified every recount. The lead now asks those who signed its last listing, the first twelve ranks, and an eighth of the rest.
The others never verify what is listed within five seconds. No rule of validity changes. A panel that falls short costs two seconds, and its lead then asks everyone for a minute.

By arithmetic that saves 41% of the checks of recounts among 189 honest jurors. If a third never vote, it saves 20% of the honest ones' checks.

Measured as in [the beat](beat.md), seed 71, where recounts are short and the first twelve ranks are a fifth of the jury:

| a juror, each second | the beat | and both of these | because of |
|---|--:|--:|---|
| signatures checked for the jury | 388 | 365 | the panel |
| kB of recounts served to mates | 5.8 | 2.5 | the panel |
| frames that carry only the jury's messages | 26.7 | 18.6 | the circle, and waiting recounts |
| flag p50, p99 (s) | 0.64, 1.22 | 0.64, 1.13 | |

The last column is our reading: the two were not run apart.
