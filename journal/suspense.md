# Waiting a cut out

## How we knew

The check at `8a6ec72` had one peer in 1,000 catch up late after a cut, and `hostile` flag in 17.6 s at p99, on machines that were two thirds busy. We found one machine that was about as busy under that workload, and it gave 17.5 s.

Plotted against time, the whole tail was one event. Until the cut of half against half, the p99 was mostly 2 to 6 s. After it the machine was 90% busy for 15 s, and nodes refused mail for 30.
The cut had spared about 280 kB of bundles a peer, and the heal cost 1,070 more than usual. **We were doing the cut's work nearly four times.** Reports timed out, gave up good lanes for unknown ones, and went to fallback committees, which all stored them again.

All figures are measured, on 32 cores. Unless we say otherwise they are single runs of the second half of `hostile` at 1,000 nodes. That has only items from after the heal in its p99, so it is harsher than the whole.

## Options

| | flag p99 (s) | slowest peer's heal (s) | |
|---|--:|--:|---|
| as it was, twice | 17.1, 10.0 | 6.4, 6.2 | and 10.3 in the whole trace, for a peer that the checker excused |
| links outlast the cut | 11.6 | 6.8 | no handshakes; but every retry is now delivered too |
| and holders and bundlers wait, twice | 9.2, 7.6 | 5.6, 8.9 | |
| and all bulk work waits 4 s more; a juror's tick is bounded | 6.3 | 5.6 | |
| and the counts of the cut are not taken for a jury that is behind (`aca274f`) | 3.8 | 4.6 | |
| **after review** | **4.4** | 5.8 | |
| that, with links that do not outlast it, as on older kernels | 9.6 | 5.9 | |

Performance (`3af02e5:docs/performance.md`) has old and new in turn, on the whole trace.

**Links.** We had reset a link after 4 s because TCP doubles its waits, and would sleep through a heal. Linux 6.15 lets a socket bound them. With a bound of a second, a link is back within one, and delivers all that was put into it.
We had thought of this as a way to save handshakes, and [decided that we did not need it](torn.md#the-heal). Handshakes were about 5% of the machine for ten seconds. The gain is that nothing is lost, so nothing need be sent again; and by itself it gained nothing.

**Waiting.** A peer that sees half of its links go quiet, and the jury stop, holds its reports and stops its clocks. It still takes mail and sends tips, which are what flags an item; they wait in the links. Silent liars can give the first sign but not the second.
Unlike [a torn peer](torn.md), it needs no shortage of CPU: these machines had room before the cut, and none after.

**The late peer.** In the run with 8.9 s, the three slowest had the traffic of jurors or editors, and were getting 2% of a core. At that share 120 ms of signatures is a tick of six seconds, in which no pulse leaves.
Our rule for this waited for the peer to be crowded, a running mean that takes five ticks to move. Now one slow tick, or a suspense, is enough, and the work is cut by signatures and not by proposals. We think that this was the check's late peer too, but no longer had its history.
The old code later had three such peers in one run here; the new has had none, though one took 9.3 s.

## What review found

- A member that was cut off while catching up gave up its asks, dropped the answers when they came, and called itself whole with 5 reports of 19. A new link had always mended that. Mates now offer everything when they hear each other again.
- With 5 s epochs the wait used up promise 1. There is none under 10 s.
- Fresh links looked like quiet ones, so a cut that had lost everything was waited out too. Repeated cuts could stop a report's clock for good.
- An editor's queue held whole frames, and junk in it spent the budget for voting. An older test then showed that a liar could fill it ahead of real proofs, so senders take turns.

## What did not help

With a third of the peers cut off for 20 s, the larger side does not wait: it looks like a third of silent liars. The p99 went only from 12.6 to 10.7 s, and the jury took 12 s to list the backlog.

We had editors cut proofs to four reports after an outage, start at different places in the backlog, and put all counts off (`69a65f3`, undone). Items due just after the heal took 2.7 s at the median, not 6.7. But the p99 was 9.9 s, and with the other cut 4.1 against 3.8.
Every item then needed a second proof, and nodes pushed back 20 s later. Counts are the part of promise 1 that has been breaking, so we did not spend their slack on that.

**That may have been the wrong choice.** Across machines (`3af02e5:docs/performance.md`) the same kind of cut then gave 21.5 s, where the old code, with another seed, had 11.3. The first long editions after the heal were nearly all old counts, which is what `69a65f3` put off.
We have not run either commit on that seed, and cannot rule out that bounding a juror's tick slowed the jury too. `hostile` across machines went from 17.6 s to 7.3, with no late peer.

## What it costs

A dead machine's links now stay up for 20 s, so a report that was sent to it waits for its timeout, 9 s and not 4. A heal delivers up to 20 s of frames at once.
And it needs room: on 24 of the cores the p99 was 21 s, and on 20 the whole trace had 117 s, with 78% of the mail accepted. Neither broke a promise.
