# A thousand nodes on one machine

## How we knew

They did not fit: [overload](overload.md) ends with promise 1 broken. Every run here is `siege` at 1,000 nodes on one 32-core machine, once,
with other work on it at a low priority (3 to 5% of the samples). Seeds and lengths differ, and the machine's own speed drifts, so only large steps mean anything.
It is the slowest that we have; "another machine" had nothing else on it.

| After | Commit | Epochs | Flag p50, p99 (s) | Promise 1's violations | Accepted of 14,000/s |
|---|---|--:|--:|--:|--:|
| (before) | `2e66342` | 2 | 32, 70 | 1,623 | 10,352 |
| [sending once](sending-once.md) | `ac96584` | 2 | 8.4, 38 | 192 | 11,821 |
| liars share their checks; bundles passed on; huge pages | `366392c` | 2 | 9.2, 63 | 276 | 12,405 |
| doing less when crowded | `3dd3cb2` | 2 | 4.0, 10.7 | 3 | 10,135 |
| resting between slow syncs | `b2ad3f9` | 2 | 6.1, 29 | 66 | 13,590 |
| first listings ahead of growth; huge pages taken once | `704889a` | 2 | 4.0, 7.8 | 0 | 13,626 |
| the same, on another machine | | 3 | 6.1, 19 | 641 | 12,911 |
| sweeps, and a gate | `ffc72a6` | 3 | 3.8, 34 | 76 | 11,988 |
| no sweeps | `d02ef00` | 3 | 3.9, 35 | 4 | 12,167 |
| oldest first, in larger proposals | | 3 | 4.7, 31 | 0 | 11,700 |
| a gate that is not shut by mistake | `fcf1bd6` | 3 | 4.3, 15* | 0 | 13,401 |
| the same nodes on another machine, twice | `df4c7d0` | 3 | 2.6, **4.9**; 2.2, **4.8** | 0 | 13,852; 13,883 |
| the last changes, on a third host, three times | `f0d0734` | 3 | 2.0, **3.1**; 5.3, 12.5; 8.8, 16.6 | 0 | 13,813; 12,761; 11,993 |
| the last changes, on the slower machine | `f0d0734` | 3 | 6.6, 62 | 86 | 11,948 |

\* Flattered, as are the three rows above it. For those four runs the lab offered a refusing node one letter and not its backlog, and items that refusals kept
from becoming popular were left out of the time to flag. A second reader had both undone ([checker](checker.md)).

Two epochs flatter: the machine is about 90% busy in the first, and full from the second.

## Seeing it early

Strain allows 400 ms for distance, so on one machine it hides 400 ms of queueing, and by then it is too late. But a tick that is
due every 100 ms and comes 30 ms off its beat has waited for a core. That is **crowding**. It needs no message, and liars can raise it only
by really making the peer work. A crowded peer sends fewer frames, syncs less often, waits longer before it asks twice, and as an editor gathers longer.

## What was wasted

- **First listings queued behind growth.** Proofs were ranked by how often their holders had been seen, to keep liars' claims
  from burying real items. But the quietest four of 300 holders are quieter than the loudest of four, so an urgent proof with
  one large relay in it went last. Stamps cannot be made up, and now have no such weight.
- **The same proof, again and again.** An editor gave another's proposal 900 ms. On a full machine one takes seconds. With the mail all but shut off,
  jurors were still receiving 1.3 MB/s. Editors now wait for as long as proposals have really been taking.
- **Small counts starved.** Among equals the highest count went first, and the late counts were nearly all 4 for 6. Now the oldest does.
  That was at most part of it: in later runs 38 of 40 late counts were of buried items, and we have not found which step loses them.
- **The disk's queue.** A thousand threads sat in the kernel's write throttle, at 200 syncs a second, on a disk that did 3,300
  when cores were free. We first took that for a slow disk. See also [around-the-protocol](around-the-protocol.md).
- **Liars checked every signature, each for itself.** They now share a ledger of true ones. Their answers are the same, and honest nodes share nothing;
  but it is the lab that got cheaper, not the node, and `steady`, which has no liars, gains nothing from it.

## Tried, and dropped

| | Result |
|---|---|
| A tick of 200 ms (`steady`, same seed) | CPU 2.46% against 2.51%, and flag p99 8.2 s against 7.5 s. Waking is not the cost |
| **Sweeps:** all members send growth for the same slot in three, so that fewer slots need a certificate (`ffc72a6`) | editions fell from 1.6 to 1.1 a second, but a liar's slot wasted a whole sweep, growth fell behind, and 76 counts were late against 4 |
| Editors put off checking shared proofs, and vote only if they are needed (`13d3460`) | no gain seen: 438 and 400 late counts. We had guessed that the desk was the queue |
| Jurors check large batches on four threads, since a full machine shares itself by thread (`8776772`) | 181 and 455 late counts. The others then starve instead |
| Gathering for half as long when crowded | editions did not rise (0.9 a second), and 93 counts were late |

The last three were each one or two runs on the slower machine, which was over its limit in all of them; they might do better at its edge.

| Not built | Why, by arithmetic |
|---|---|
| Aggregate BLS certificates | one pairing costs about what 86 signatures in a batch do; the keys would not fit a roster of 400,000 |
| Checking a sample of a certificate | half of it would let about 66 lying jurors mislead some peer, where it now takes 86 |
| Jurors checking 16 reports of a long proof, not 24 | 3% of the machine, for about twenty times the odds of a padded count |
| Half of the jurors waiting to see if they are needed | saves nothing when liars withhold their votes |

## Pushing back

The old rule refused everything or nothing, and hardly ever fired: in a run of `hostile` that broke promise 1 6,926 times, 93% of the mail was accepted.
What matters is whether the jury keeps up, and every member can see that: its own proofs go unanswered. A **gate** then slows
each relay in proportion to its rate, and lets it back up by 15% a second, so that the queued mail does not bring the overload back.

Three gates were wrong before this one:

- The first took a campaign that was still growing for one that was overdue. One liar could also shut it, with forged growth ([review](review.md)).
- The second waited for proofs to be 10 s late. A simulated burst of 32,000 campaigns in 4 s was all accepted by then, and 14,311 were not listed in time. A member that fills
  a whole turn with first listings, and has many left, now pushes back at once, and no relay may go far over the largest's rate.
- The third let one tick overdraw without bound, and then had it paid for at a limit that had been cut to nearly nothing: the gates stayed shut for a minute.

A node also holds a refused batch for 3 s. Our own lab does not heed `Retry-After`, and stamping its backlogs again took 8% of the machine.

The gate is dear. Mail that waits at it counts in the time to flag, and relays' gates open at different times, so an item's deliveries
may be spread over more than an epoch and never fall due. The summary counts those as `shed`.

## Where it stands

It fits an idle machine while the host is quiet, with little to spare, and `hostile` fits none: `3af02e5:docs/performance.md`. On the slower it lacks perhaps a fifth, and there the gate does
not always keep promise 1, since much of the load (the liars' floods, pulses, certificates, the backlog) does not fall with the mail.

With all cores busy a signature takes about 30 µs to check, and they are a third of an honest node's CPU: certificates 14%, the jury's evidence 17%.
Links are 15%, allocation and collection 12%, and HTTP 8%; the liars and the lab are a third of the machine. Jurors still hear each proof of growth about three times,
counting liars' proposals. [slow-jury](slow-jury.md) goes on from there.
