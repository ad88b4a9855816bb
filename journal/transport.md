# Transport

## The problem

A node has about 66 links and sends 100 to 200 small frames a second. A thousand nodes on 32 cores have
32 ms of CPU a second each, for everything. The figures that came with the design (ms/s a process, 128
frames a second: crypto/tls 18, go-libp2p 26, quic-go 67) chose TLS over TCP, and showed that even it
would take half the machine. We wanted well under 10.

All other figures here are our own, from `go run ./internal/node/link/linkbench`: real processes on
loopback, 66 links each, 132 frames of 500 B a second each way, a 100 ms tick, user plus system time.
The machine (32 virtual cores, Go 1.26) was shared, and runs a minute apart differed by a fifth. So we
ran each table's rows side by side, 100 processes a row; compare only within a table.

## Three designs

With `GOMAXPROCS=2`; the mean of two runs. "A tick" is the cost with no frames. "A frame" is the rest,
for one frame sent and one received.

| design | commit | ms/s | µs a tick | µs a frame | RSS MiB |
|---|---|---|---|---|---|
| a goroutine to read and one to write each link | `5aacead` | 31.7 | 270 | 220 | 13.5 |
| our own epoll set, read on the tick | `7264693` | 6.9 | 250 | 33 | 12.9 |
| the same, ticked by a kernel timer | kept | 5.4 | 84 | 34 | 12.6 |

The cost was not in the bytes or the cipher but in waking up. With a goroutine a link, each frame wakes
a sleeping process, only to wait in a queue for the tick. So after the handshake we take the socket
away from the Go runtime. A tick makes one `epoll_wait` that does not wait and one read for each link
that has data; a send is one write. crypto/tls allows this, since it resumes after a temporary error.
A test feeds it a record a byte at a time, in case that ever changes.

An empty tick then cost a third of the total, and a profile showed the scheduler and the runtime's
monitor thread, which every Go timer wakes. `internal/node/tick` waits on a timerfd instead.

**That went wrong at first.** With the monitor asleep nobody polls the network during a tick, and on
one thread, ticks that overran kept a waiting reader from running for all of a 15 s test. Now a tick of
over 10 ms wakes the monitor for the next. A request that comes during a short tick may still wait for
its end. We measured the saving without an API or a disk, whose system calls wake the monitor too.

With 1,000 processes the kept design took 4.5 ms/s and 11.7 MiB each, and 98 ms of CPU each for the
first 8 s, handshakes included, and ended with a mean of 66.0 links up.

## What matters, and what does not

| the kept design, but | ms/s |
|---|---|
| unchanged | 4.9 |
| twice the frames | 7.9 |
| frames of 100 B; of 1,000 B | 4.7; 5.0 |
| a tick of 50 ms; of 200 ms | 6.4; 4.1 |
| `GOMAXPROCS` 1; 32 | 5.0; 5.4 (and 15.5 MiB) |

Send few, full frames: one more costs 22 µs, and its size hardly counts.

| the second design with `GOMAXPROCS=1`, but | ms/s |
|---|---|
| unchanged | 6.3 |
| `poll` over all 66 sockets | 6.5 |
| edge-triggered epoll | 6.2 |
| `TCP_QUICKACK` turned off after each write | 6.1 |
| Reno in place of BBR | 6.3 |

None moved it by over 4%, in one run, so we kept none of these tweaks. macOS uses `poll`; it compiles,
but we have not run it there.

## Getting a link back

If only the lower id dialled, it would have to keep trying a dead neighbour quickly, so both dial. If
the newest connection always won, two programs with one key would oust each other for ever, so a new
one waits while the old is pinged. TCP's own backoff would sleep through the end of a partition, so data
unacknowledged for 4 s resets the link ([later 20 s](suspense.md), where the kernel can bound that backoff). A stopped process's kernel still acknowledges and accepts, so
it keeps its links until its buffers fill, and a dial to it waits 15 s and then backs off.

Time until frames flow both ways, for two meshes on a 100 ms tick; ten trials each, and for each length
of partition, which was a socket filter that dropped every packet:

| after | seconds |
|---|---|
| a restart | 0.3 to 0.4 |
| a restart that left the old connection open and silent | 0.8 |
| the end of a partition of about 1, 1.6 or 2.5 s | 0.2 to 2.0 |
| the end of a partition of about 3, 4, 4.5, 6, 10 or 30 s | 0.2 to 0.9 |

Short partitions are the worst, since they end inside TCP's backoff. Nodes that start at the same
instant shake hands twice a link. Strangers can use up the 256 incoming handshakes a second; a link
then depends on our own dial, and cannot form if both of its ends are flooded.
