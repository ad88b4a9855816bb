# Syncs that take seconds on an idle disk

**The problem.** With 740 peers on 32 cores, 283 said "the disk is behind" before the pace had moved, and syncs fell from ten a second to 0.3. We had put that down to the disk, which gives about 8,000 a second.

**It is not the disk.** We sampled `/proc/diskstats`, and what each blocked thread waited for, in one such run.

| | writes a second | the disk's time for each | under way | blocked threads |
|---|--:|--:|--:|--:|
| before | 18,000 to 31,000 | 0.2 ms | 0 to 5 | 0 to 32 |
| after | 250 to 5,600 | 0.3 to 1.0 ms | 0 to 2 | 250 to 1,300 |

Three quarters of those threads were in `rq_qos_wait`, which is Linux's throttle on writeback. The rest waited for metadata that one of them was writing.
As we read it, the throttle allows about a dozen writes, and counts each from when it wakes the writer. A writer that must then wait 4 ms for a core leaves room for 3,000 writes a second.
A sync takes three or more, so the queue does not drain while the cores are full. Witnesses vote only for what they have synced, so heads stop.

## What we tried

A thread of its own for syncs, with the ordinary policy and slices of 100 µs, so that it takes a core as it wakes. Seventy test programs on three full cores, each syncing ten times a second:

| the thread that syncs | mean sync (ms) |
|---|--:|
| the node's, under `SCHED_BATCH` | 56 |
| the same, with short slices while it syncs | 12 to 16 |
| its own, with ordinary slices | 13 |
| its own, with short slices | 5 |

That costs 100 µs a sync, so `80bc3629` used it only for 10 s after a slow one. **It did not end the convoy, and is removed.** Among 760 peers those threads still got through 3,000 writes a second.
We suppose that the kernel preempts only at its next tick, which is 4 ms away. One run each of `siege`, without it and with it:

| peers | flag p99 (s) | `stale_share` | syncs a second |
|--:|--:|--:|--:|
| 700 | 21, 25 | 0.006, 0.04 | 6.3, 7.1 |
| 800 | 40, 47 | 0.46, 0.44 | 3.7, 1.1 |
| 1,000 | 55, 54 | 0.70, 0.31 | 0.2, 1.1 |
| 720, at `0682f511` | 12, 26 | 0.013, 0.034 | 4.5, 5.1 |
| 840 | 17, 32 | 0.035, 0.031 | 5.3, 5.2 |
| 1,000 | 79, 69 | 0.67, 0.46 | 0.5, 0.7 |

It left a collapsed network stale less often, and was slower at each size that did not collapse. In three of the pairs below 1,000, the host also took more from its run.

## The ring

Direct writes are not throttled, and over zeros they allocate nothing. We had meant to write the log's own files so.

| option | |
|---|---|
| Direct writes to each epoch's file | Not built. A sync often covers several epochs. Reads would find nothing cached. Each sync would waste the rest of a page, or rewrite one that was synced |
| **A ring in front of the files** (`1f6291ca`) | One write and one flush for any number of epochs. The files keep their format and their cache. [At first they were written early, which could lose them](bugs/a-half-written-file-was-cleared.md). Each sector has its own checksum, so a torn write is told from damage. All is written twice |

**We hoped for one place in the throttle, and got two.** This machine's ext4 has no journal, and writes the inode in every `fdatasync`, since its times have changed. A sync of one file waits three times, however it is written.

Sixty test programs filled two cores, and each tried to sync two epochs 6.7 times a second. Other work shared the disk, so the pairs differ widely.

| mean sync (ms) | | | | | | |
|---|--:|--:|--:|--:|--:|--:|
| the files | 120 | 79 | 68 | 29 | 119 | 41 |
| the ring | 26 | 43 | **213** | 15 | 15 | 10 |

That first ring saved little CPU: a sync took about 250 µs in a loaded node. By itself it did not save 250 peers on eight cores, which made 3.4 syncs a second with it and 3.9 without.

## What else was in the throttle

With the ring, 1,000 peers made two syncs a second where they had made 0.4, among other changes. But 200 still said that their disks were behind. So we traced every request to the disk, among 42 peers with epochs of 10 s.

| throttled requests of a node in an epoch | |
|---|--:|
| the ring: an inode and a flush for each of 37 syncs | 71 |
| **past listings: four files replaced, with their folders synced and their old blocks discarded** | **35** |
| the log's files: written, created and deleted | 12 |
| the mark | 3 |

Every process wrote its past listings within the same 10 s, which by itself is all that the throttle gives 1,000. While a machine is short of time they now wait in the log, for one to three minutes.
A node that is killed meanwhile may take those epochs for a gap, and fetch them. The time between syncs that nobody hurries now runs from the end of the last. Neither change was timed by itself.

We left the throttle itself (`wbt_lat_usec`) alone, since a packaged node cannot change it.
