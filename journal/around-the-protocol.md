# Around the protocol

## How we knew

In a profile of the whole 32-core machine, under `siege` at 1,000 nodes, honest nodes had 56% of the samples, liars 35% and
the lab 6%. Of an honest node: links 15%, allocating 9%, HTTP 5% without the check of stamps, page faults, syncs,
the collector and Go's monitor thread about 3% each. No row was large, so we looked for what lay under all of them.

Unless we say otherwise, a comparison is of groups of nodes in one network of 96 or 99 under `steady`, on four cores, for 20 s.
The machine was shared, and the means of like groups differ by a few percent. Compare only within a line.

## Huge pages

A node works for 2 ms in each 100, and a thousand others run in between. Our guess was that it wakes with no address
translations left, which in a virtual machine are dear. We did not count the misses; we tried the cure.

| | ms/s without | with | MiB more |
|---|--:|--:|--:|
| the heap, collapsed every 3 s | 26.4 | 24.0 | 2.2 |
| the heap and the code | 26.4 | 24.1 | 2.9 |
| both, after each collection (`392bc2e`), with quiet sockets | 29.2 | 25.7 | 1.8 |
| **both, 12 MiB of heap once, before the node listens** (`3150d99`) | 31.1 | 27.2 | 1.1 |

The code's share was lost in the noise: the median fell by 4%, and the mean not at all. We kept it, as all nodes share those pages.

**The first version did harm at full size.** When mail began, a thousand heaps grew into fresh huge pages at once, which this machine
must get from its host: half of all CPU was the kernel's for some seconds, and left a backlog. Go then gave back a little of a page,
which split it, and we collapsed it again. Now a node takes 16 MiB at its start. Go counts those pages as already given back,
so it splits them only after a peak. We thought that rare, until ten minutes of `siege` left most nodes with 2 to 10 MiB whole. So a node
mends them every minute or two; we have not measured what that gains.

## A jam at the disk

In four runs of 1,000 nodes, about 900 threads were waiting for the disk at once. We took the disk to be too slow, and meant to save
writes. But with free cores it did 19,000 appends and syncs a second, where we need 4,000. The threads were in the kernel's write throttle. A sync waits for the disk several
times, and the thread that makes it has just run a tick, so after each wait it goes to the back of the queue for a core.

| 120 threads that sync, and 40 that spin, on two cores; two runs | ms a sync |
|---|--:|
| from a thread that has just worked for 4 ms | 65, 64 |
| **the same, asking for a 100 µs time slice meanwhile** | 5, 8 |
| from a thread that does nothing else | 18, 3 |

The slice needs Linux 6.12 and no privilege. In the next run of 1,000 that we looked at, which had other changes too, 13 threads waited at most.
`fdatasync` alone saved nothing (3.5 writes a sync); with `fallocate` it took 2.6, and over zeros written ahead 2.3. We left those,
since a torn record would then be followed by zeros, and look like damage.

## Smaller things

| Change | Evidence |
|---|---|
| Clients' sockets make raw system calls | Go's monitor thread: 1.9% of a node before, 1.1% after; 104 context switches a second, then 80 |
| A liar parses the list of liars once, not in each order | reading orders: 14% of a liar at 1,000 nodes, then 4% |
| TLS records of 4 KiB, eight to a write | 47 links held 1.4 MB of buffers; not measured alone afterwards |
| The lab plays on a quarter of the cores, with a ballast | its scheduler was 11% of it and its collector 10%; not measured afterwards |

We did not try another HTTP server, edge-triggered polling or a profile-guided build. Each seemed worth 1 to 3% at most. What remains of
the links' cost is mostly the kernel's, for each frame.

## Lookups

Two causes were mixed: the node's own thread being busy, and a wait for a core. To part them we timed lookups from an idle process, and beside them
an echo server that does nothing. The network was 40 nodes under `steady`.

On four cores that the network kept about 30% busy, **the echo server's own p99 was 1.1 to 2.2 ms.** No daemon can meet 1 ms there. So we
moved each node in turn to a core of its own, as a volunteer's would have; 6,400 lookups or more a row:

| | p50 (ms) | p99 | over 1 ms |
|---|--:|--:|--:|
| before | 0.28 | 1.40 | 1.5% |
| huge pages and quiet sockets | 0.27 | 1.44 | 1.3% |
| and a tick steps aside every 0.4 ms, between frames | 0.26 | 1.14 | 1.2% |
| **and a sync gives up the thread at once** | 0.27 | **0.78** | 0.55% |
| the echo server | 0.21 | 0.48 | 0.16% |

That is one run. On the shared cores the same two changes cut the share over 1 ms, less the echo's, from 1.9% to 0.7% in both of two runs.

We had assumed that a second thread would cure it, at a price. It did not (p99 1.68 against 1.76 ms, for 12% more CPU); our reading is that the
thread that was watching the network runs the tick, and no other takes its place. Nor had we suspected syncs: Go leaves its one thread idle in a
blocking call until the monitor notices, and we had given the monitor 2 ms of slack. The lab's own figure still includes both waits for a core.

In batches of 1,000, one client got 229,000 and 241,000 lookups a second from a real node on two cores, with 500 items listed; the node used 1.6 µs on each
(`go test ./e2e -run '^$' -bench LookupsOverHTTP`). A third run, while 1,000 other nodes filled the machine, got 9,000.

## Histories

`tallylab check` had not finished a history of 4.6 GB. We no longer had it, so we made one from a real run of 1,000 nodes,
repeated six times with new fingerprints and dealt to 14 machines. On four cores, one run each, with the same verdict to the byte:

| | MiB on disk | seconds | of which replaying items, in CPU | GB of memory |
|---|--:|--:|--:|--:|
| before | 838 | 24 | 11.7 | 4.3 |
| after | 188 | 19 | 2.5 | 3.1 |

Frames are now gzipped. (Later we took its fastest level, whose files are 8 to 12% larger: the default was 6% of the lab. zstd's were 6 to 10% smaller than the default's.)
Each item's replay used to pass over every change of any peer's staleness in the whole run, which grows as the square of its length. It now starts at
the item's first sighting, and ends when its duties are met.

**We did not reproduce the failure.** In proportion, the old checker would have wanted 24 GB on a machine of 32, and that or the square is the likely cause.
By the same proportion such a run is now about 80 MB a machine, and 17 GB to check.
