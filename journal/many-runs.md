# What real processes and a third soak found

All runs were across machines in three sites. `958722a:docs/performance.md` has the figures, and [the summaries](../docs/results/many-machines.jsonl) have every run.

## A large relay's reports, under `hostile` with claims

At 200 processes, seed 9102 left 36 items unlisted at `860bf45`, and 24 at `5cb41b9`. Each had exactly four honest holders. In all that we read, one was the relay with 30 times the mean mail, which had the item in the last seconds of an epoch.

We guessed twice, and were wrong twice:

- **That it had used up its room at the home.** The simulator, on the same trace, refused it only at fallbacks.
- **That it had a backlog,** which the next epoch's reports overtook. With logging added, its reports left within 0.7 s, but for those of the cut.

The run with logging, at `059d26b`, broke nothing, and nor did `hostile` with claims at 1,000. So **we did not establish the cause.** What fits is a relay with no honest path to one home, whose reports got there only through fallbacks until
its room there ran out. [Detours](detours.md) came between the two commits, and would mend that. So did [the queue for junk](junk-waits-apart.md).

Under protocol 7 we tried that trace in the simulator (U31), and again with `--rate 3`. We stopped each after over half an hour, at 53 and 22 GB, with no verdict. The real run needs about 64 cores.

## 5,000 processes

We gave it 84 machines, reckoning on 60% of their CPU. They were 89% busy: honest nodes took 316 of 672 cores, liars 85, and the tunnels and all else 193. Time to flag was 45 s at the median.

| queue | messages dropped | at how many of 3,334 honest peers |
|---|--:|--:|
| `carrying`: probes, receipts and offers on their way | 37 million | 1,640 |
| `to_send`: a link's window | 32 million | 3,328 |
| `repeats` | 15 million | 645 |
| `reports` | 5.5 million | 504 |

We have not traced it. Two things should be looked at before another run. A report now causes about 60 probe messages at one hop, and more at two, and nothing slows them when carriers drop them.
And offers wait in the same queue as those probes, though at this size every listing needs one. A run with room would take about 130 machines.

## The soak

Seeds 100,001 to 110,080 at `a487669`: 11 failed, against 23 of 9,264 [before](long-soak-second.md). None gave a wrong answer.

102165, 102397, 102905, 103773, 104161, 104409, 104473, 105781, 107981, 108753, 108757.

All are among the quarter of seeds with slow hardware. Every violation is a peer that was stale for too long, or an item that such peers kept from 95%.

In all eleven, some peer had 390 to 1,160 messages waiting in its `updates` queue. A core that is 30 times slower checks under 30 certificates a second (arithmetic), so we think that it cannot catch up after a cut or a wipe in the 10 s allowed.
It also checks the certificates of old updates that add nothing, only to dismiss them, and asks again for what is already in its queue. We have not tried a cure. Dismissing unchecked would need a bound, since liars could make up names.

## What the fixes cost

Every fix in this round added a rule. The core went from 7,000 lines to 8,200, and from 56 tunables to 71, where 40 were asked for. The specification went from 4,750 words to 5,500.
Three rules now tell junk from mail: the ration's `Quiet`, the proposer's `dearest`, and the mark `Loud`. They should become one.
