# The daemon and its API

A thousand nodes share one machine in our tests, and each may use 2% of a core and 48 MiB. The
protocol needs most of that, so whatever surrounds it must be thin. Every figure here is measured
unless it says otherwise, on a shared 32-core machine whose load average was 30 to 50 at the time:
trust the differences more than the figures.

## One lock, and readers that never take it

The peer is a state machine behind one mutex. One goroutine ticks it, one waits for the disk, and an
HTTP request borrows it directly, for at most 64 observations at a time. Passing requests to the tick
through a channel would have cost two more wakeups each, and up to a tick of waiting; we did not
build that.

Lookups, pages and changes take no part in this. After each tick and sync the daemon publishes the
peer's standing: an epoch and two deadlines. A request compares the deadlines with the clock, so a
node that wakes from a pause is stale before its first tick. The clock is `CLOCK_BOOTTIME`, since Go's
own stops while a machine is suspended. The standing is stored only under the lock, so its epoch cannot
go backward, and it is read before the list, so it cannot vouch for a list that was still incomplete.

A client that follows `/v1/changes` is woken only when there is something to tell it. Its cursor
includes the epoch and staleness; otherwise a change of those between two requests would go unreported
until the wait ran out.

## Threads and the collector

We ran 60 real nodes in one network, 15 with each setting, all under the same load: 7 requests a
second of 2 observations, a fifth of them in campaigns, and one follower of `/v1/changes`. The protocol
was the first version, which lists by committee majority. These are two runs of 40 s.

| setting | CPU, % of a core | RSS, MiB |
|---|---|---|
| 32 threads (Go's default here), paced collector | 3.40, 3.27 | 32.8, 32.7 |
| 2 threads, `GOGC=100` | 3.30, 3.25 | 24.8, 24.7 |
| **2 threads, paced collector** | 3.19, 2.96 | 29.9, 29.6 |
| 1 thread, paced collector | 2.90, 2.70 | 28.8, 28.4 |

The paced collector lets about 10 MiB of garbage gather, but at least 40% of the live heap. It buys a
little CPU with memory while the heap is small, and by its arithmetic saves memory once more than 10 MiB
is live; [memory](memory.md) has a later change. We did not use a memory limit: a large relay that outgrew it would spend its time collecting.

One thread is 9% cheaper than two, but then a lookup waits for any tick in progress. Ticks took about
2% of the time in a profile, so we expect that to show at the 99th percentile. **We could not measure
it**: on that busy machine every setting had a median of 0.5 ms and a p99 of 4 to 5.5 ms at the client.
We kept two threads at first, and went to one when 1,000 nodes did not fit a machine
([checking-less](checking-less.md)). A second thread turned out not to help lookups; [something else did](around-the-protocol.md).

In the same profile (117 samples) the API took 15% of a node's CPU, the check of each stamp included,
and syncing the log, five times a second, 12%.

## Libraries

| a minimal HTTP server, after one request | RSS, MiB | binary, MB |
|---|---|---|
| `net/http` alone | 8.2 | 9.1 |
| with huma, unused until asked | 9.2 | 10.2 |
| with Prometheus's client library | 11.3 | 13.4 |

The handlers are plain `net/http`, listed in one table from which both the mux and the OpenAPI
description are made; huma only turns the Go types into schemas. We do not let it validate requests,
since one bad observation must not fail its batch. `/metrics` is a few dozen integers, which we print
ourselves.

`encoding/json` is fast enough. With 50,000 items listed, the handler answers 680,000 lookups a second in
batches of 1,000 (`go test -bench Lookups ./internal/node/api`). One client, sending one batch at a time
to a node of the network above, got 176,000 and 199,000 a second.
