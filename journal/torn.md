# Keeping the promise on a machine that is too small

## How we knew

[Last time](full-machine.md) `hostile` at 1,000 nodes still broke promise 1 on one machine, and we guessed that handshakes were why a heal took so long. On a slow day the first run had 42 violations:
15 peers were stale ten seconds after the heal, and 27 counts were late, most of them *before* the cut.

We logged every node's links once a second, and every step of a third of the items. All figures are measured, on 32 cores of a machine whose speed wanders by half.

| 1,000 nodes, `hostile` | violations | nearly all current, after the heal | report to good count: p99, worst | accepted |
|---|--:|--:|--:|--:|
| seed 9601, as it was | 42 | 10 s | | 77% |
| a torn peer waits; one long proposal in a tick | 5 | 4 s | 30, 35 s | 78% |
| and pressure by degrees; a longer lead | **0** | | 21, 26 s | 71% |
| seed 9602 | **0** | | 20, 23 s | 71% |
| seed 9103, which had always failed; after review | **0** | 5 s | 23, 31 s | 61% |

The promise allows 40 s. Performance (`3af02e5:docs/performance.md`) has old and new in turn, with no logging.

## The heal

**It was not the handshakes.** Half of the nodes had their links back in 2.5 s. Then no edition was certified for six more, and every list went old.

Our rules for an outage all waited for the jury to *stall*, and it never seemed to. Liars on the larger side certified their own small editions, and each of those reset the clock. So nodes took mail all through the cut,
and as it healed three editors each sent a full proposal. By arithmetic one takes a juror over 100 ms to check, which is seconds when it gets a thirtieth of a core.

A peer can see a cut for itself: half of its neighbours stop pulsing. One that had no CPU to spare is then *torn*. It refuses mail, sends no reports and proposes little, until 4 s after they are back. Every node then had its links
and a fresh edition 3 s after the heal. We had planned to keep connections alive through a cut, and thought that we did not need to.

Liars who are 43% of a peer's neighbours can feign this, and a reviewer kept a peer torn 99% of the time. Each tear now counts against the next.

## The late counts

**The gate went by the newest edition's age**, and short editions, such as liars', overtake the rest. Gates flickered, nine tenths of the mail got in, and the jury ran 3 to 5 s behind.
Lateness is now a mean that is weighted by entries. An earlier gate had once [refused half of the mail](full-machine.md#what-worked), by cutting a quarter a second on a signal that lags by five. This one cuts in proportion.

Liars can raise that mean by keeping true editions back, and a fast clock raises it too. A median among editors would stop the first, but would let them hide an overload, which is the worse mistake.
So lateness counts only on a machine that is cramped, and by itself never takes a relay under 7 a second.

**Proofs of growth missed their slot.** A member sends one 250 ms ahead of its editor's turn. In the traces that we read about a third came just too late, and a resting editor's next turn is 10 s away. A cramped member now sends a second ahead, and about a tenth miss.

## What it costs

More mail is refused, so time to flag under `hostile` is no better on one machine, and on a slow day it is worse. We chose that: refused mail is offered again, and a late count is a broken promise.
We thought that a machine that can carry the load was safe. One that is two thirds busy is not cramped, and [a heal fills it all the same](suspense.md).
