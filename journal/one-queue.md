# One answer to overload

## The problem

The first core guessed when its machine was busy, in twenty ways that fed each other, and the simulator could reach few of them.

## What we built

The core never asks. Each kind of message waits in a bounded queue that is fair to its senders, and a tick serves the queues by weight until it has spent a fixed budget at fixed prices.
We thought of having the driver measure the CPU and pass a budget in, as the review had proposed. It was not needed: on a slow machine ticks come late by themselves, round trips grow, and every timeout is a multiple of those.

Retries are earned, one for each first try and one for each report saved. At first only first tries earned them, and after a burst 11,000 reports drained at 14 a second.

## Bandwidth needed a second rule

We had believed that one queue, at the receiver, would do. The first 1,335 soak seeds said otherwise: four of the nine failures were peers on 2 Mbit/s lines under a flood of claims. Their batches filled the line,
their heartbeats waited behind them, and they went stale. So long messages now wait for a window on each link, which heartbeats' echoes open.

| the window | those four seeds | a relay with 30 times the mail: longest wait to be saved (limit 7 s) |
|---|---|--:|
| none | all fail | passes |
| 24 KiB, with batches of 256 | one fails | |
| 12 KiB, with batches of 128 (`2a36421`) | pass | 17 s |
| what the link carried in the last second | one fails | 17.5 s |
| grows and halves by each link's round trip | pass, or one fails, by how that is smoothed | 9 s |
| **64 KiB, cut when the median round trip is long** | pass | 6 s |

The window for each link was the wrong thing to adapt. The bottleneck is the peer's own line, which all links share, and the median round trip already measured that. The fourth and fifth rows were tried and not committed.

## What it does not do

On machines that are 95% busy, 1,000 processes flag in 17 to 31 s at p99, and break promise 1. Nothing collapses, and promises 2 and 3 hold, but some peers are stale for over 5 s.
Reading frames is outside the budget, so liars who send very many tiny messages can cost a peer more than half a core.
