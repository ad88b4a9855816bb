# One player for real processes and the simulator

All figures here were measured, on a 32-core machine that other jobs were loading at the same time.

## The problem

`run` and `sim` must record the same history and make the same audit, or a pass in one says little
about the other. But one is a thousand goroutines on sockets, and the other must replay exactly.

We could have written the player twice, or once as a state machine with callbacks. Twice means two
audits that drift apart; callbacks would have made the audit, which is a story of some twenty steps,
hard to read. We wrote it once, in blocking style, against an interface whose only ways to wait are
`Sleep` and a request. On real processes its tasks are goroutines. In the simulator they are
coroutines (`iter.Pull`) that a queue of events resumes one at a time. The price is a rule: no task
may hold a lock while it waits. All the player's tasks together took 4% of a soak's CPU time.

## Keeping the load open-loop

At 400 nodes and 5,600 deliveries a second the lab used 0.9 of a core. It parses each entry of the
list once, however many peers show it, and does each request on its caller's goroutine. We did not
measure it without those two.

That was not enough on a saturated machine: the lab got no more of the processor than any node, and
fell 12 s behind a 40 s trace, which spared the network. With its threads at nice -10 the same trace
ended within 1 s of its time, and the first version of the protocol collapsed under it (a stale share
of 38%). The two runs did not have the same competition, so we do not know how much of that difference
is the lab's. It now raises its priority where it may, and says when it fell behind.

## The speed of the soak

We wanted 10,000 seeds in ten minutes on 32 cores, which is 1.9 core-seconds a seed. Signatures and
beacon shares are made for real and checked by lookup; anything that was not made here is really
checked, once, so a forgery meets the real rules.

| protocol | core-seconds a seed |
|---|---|
| committee majority, liars idle | 1.9 (900 seeds) |
| jury and tips, liars attacking | 5.1 (840 seeds) |

So 10,000 seeds now take about 27 minutes on idle cores, by arithmetic, and `make soak` stops after
ten. The profile is flat: signing is 6%, the simulated links about 6%, and most of the rest is the
protocol and the liars, with allocation at 17%. Smaller workloads would reach the target, but would
test less, so we left them.

## What it has found

A seed names a run only at one commit: any change to what peers send shifts every later draw.

- **A slow clock and an empty disk took the epoch back** (seed 56). The floor under a restarted
  peer's epoch came from its own clock alone. It now also waits for the newest beacon's epoch.
- **A fast clock at a start kept a peer out after the clock was put right** (seed 56 again, with the
  jury). The floor was fixed at the start. It is now worked out from the clock as it is.
- **A report was never probed for in its own committee** (seed 599 at `cf021e1`), so an item with just
  T holders was never listed. A bundle of one report has the same root in every committee, and the
  holder took the second for a repeat of the first.
- In the same run, **a liar that drops only the items it buries kept its lane proven**, and the retry
  went down that lane again, at 9 s a try. A report that has timed out now goes on three lanes. Over
  three runs of `siege` at 64 peers (floods cut to 200), the 99th percentile of time to flag was 2.9 to
  3.4 s before and 2.4 to 3.1 s after, and the mean traffic was lower in each.

## What it cannot find

Computing took no simulated time, so overload showed only on real processes, until [it got limits](limits.md). Links, the daemon and
HTTP are modelled and not run. The roster never changes.
