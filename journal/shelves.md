# The store of the new counting plane

**The problem.** The old window was in memory, at up to 320 bytes a report, and each start replayed all of it: 1.4 million reports took 5 s and 380 MiB. The new plane keeps a week of reports by their dates, and any epoch can get a late one. The aim was 10 million, open in 2 s and 300 MiB, with a sync that stays [one write](write-convoy.md). [The manual](../docs/shelves.md) has the result.

## Our own files, or Pebble

[The trial](trials/pebble) gives both the same work: append an entry, and count its item's entries. A tenth of the reports are copies of a few items. Pebble is v2.1.7 without cgo, with Bloom filters and a cache of 128 MiB, and otherwise as it comes. We did not tune it further. Other work kept the machine's load between 100 and 180, so the times are rough.

As one of 94 peers on three cores, which is the density of 1,000 on 32. Each adds 590 entries a second, and syncs five times a second, for 40 s. These are the means over the peers, in three alternating runs:

| | shelves | Pebble |
|---|--:|--:|
| CPU, s | 0.15, 0.17, 0.15 | 0.30, 0.31, 0.30 |
| peak MiB, in a program that links both | 22 | 28 |
| MB written | 7.3 | 7.6 |
| median sync, ms | 0.5, 0.8, 0.6 | 1.1, 0.9, 0.8 |
| 99th percentile, ms | 11, 13, 10 | 35, 10, **8** |

With 10 million kept reports, filled once, and opened three times:

| | shelves | Pebble |
|---|--:|--:|
| CPU to fill, s | 32 | 454 |
| GB written; MiB on disk | 1.4; 1,292 | 15.3; 1,471 |
| seconds to open | 0.9, 1.3, 1.3 | **0.8, 0.01, 0.01** |
| a lookup, µs | 3.6, 2.8, 4.0 | 28, 25, 25 |
| peak MiB, when filling; when opened and asked | 305; 197 | 340; 317 |

**We had expected Pebble to be ruled out by 1,000 processes, and it is not.** While a store is small it costs twice the CPU, which is still under 1% of a core. It loses when full, by eleven times the writes. Expiry would add to that, since the index is ordered by item; the trial expires nothing.
It wins on opening, and its memory does not grow with the reports. Ours takes 1.3 GB for 100 million. If windows come to be that large, put the index on disk, or try it again.

Two things that were not measured decided it too. Pebble would have its own log beside the list's, so a sync of both would be two writes. And it has goroutines and timers, so the simulator could not replay it from a seed.

## Choices within our own

| question | chosen | not built |
|---|---|---|
| What a crash leaves | All files as at one moment. A sync is one commit in the ring, and a manifest has the files' lengths | Each shelf as a file of the log, cut at its own tear. A summary could then outlive its records, and seem true again once the shelf had regrown. A start would also sync and open 4,000 files |
| Where the index is saved | In files shared by all shelves, once 1 MiB is unindexed | A file beside each shelf, which doubles the files, and makes a cold start 4,000 small reads |
| Where summaries go | In a file of their own, which is copied when half is stale | In the shelf. At 2 kB every few seconds they would outweigh a quiet relay's reports |
| The index in memory | Unsorted buckets of about 96 rows, split one at a time | Sorted buckets. We reckoned a second to sort them at each start |

A row of 12 bytes has no room for an epoch and an offset, since there may be 60,000 small shelves or a few of many gigabytes. So it names a chunk of 256 KiB, from a table.

**Short epochs.** A week of 10 s epochs is 60,000 shelves. With 10 million reports those open in 3.2 s and 326 MiB, which misses the aim. Their summaries are 120 MB of that. A week of 1 s epochs was not tried. The first version copied all summaries in one step, which at that size is more than may wait for a sync. They now move four at a time.

**A whole node** with 10 million reports on 2,000 shelves answered in 0.8 to 1.4 s after a kill, alone and so stale. It reached 397 MiB at first, since the collector allowed as much garbage as for the old window. Without that allowance it reached 235 MiB, in one run. `BenchmarkRestartWithAFullWindow` in `e2e` measures that.

**The largest network.** A member among 400,000 keeps about 9 million reports a day at the planned rate, and shelves lasted for a week. So its index alone would have been seven times today's target of 112 MiB. [The horizon now follows a budget](what-a-version-moves.md#less-to-move).

## Faults found on the way

The tests that fail each write in turn found two, before the code was merged:

- A file that had been lost was made again without syncing its folder. After a power cut it was lost again.
- Without its manifest, a file is taken at its length. That could include a torn checkpoint's zeros, which hid the ring's good copy. The ring now overwrites them.

Two more came from reading. The first checkpoint after damage removed its signs before the peer's note of the loss was safe, so the manifest now gets a warning first. And a new, empty manifest would have had the next start delete every shelf as unknown.

## The importer

It reads the old log as the node replays it, and changes nothing there. So it needs no progress marks: it skips what the shelves have.

**A wrong guess.** It first took a peer to have lost its disk unless the log had a note of catching up. In a golden network with a window, three of five peers had none, since they had restarted while a mate was away. Their tallies would have been stale for a whole window. The window's own note now decides, and a missing note of catching up is only a doubt.

Still open: the import's sync empties the ring. If that had a bad sector, and the node is killed before its first tick, the plane remembers the damage but the list does not.
