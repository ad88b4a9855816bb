# Storage

## The problem

A receipt says "this is on my disk", so the log must keep whatever it has synced, through a kill or a
power cut at any instant. It is append-only, read back by offset, and thrown away an epoch at a time.
Its payloads are chosen by liars. A thousand copies share one disk.

## Which store

These figures came with the design; we did not repeat them. 200 processes each wrote 4 kB and synced,
five times a second.

| store | RSS MiB | sync p99 ms | device kB a record | disk a node, MiB |
|---|---|---|---|---|
| plain append | 2.9 | 0.9 | 12 | 0.3 |
| tidwall/wal | 5.0 | 1.1 | 16 | 0.3 |
| hashicorp/raft-wal | 6.9 | 0.8 | 12 | 64 |
| bbolt | 6.3 | 1.6 | 47 | 0.5 |
| pebble | 16.0 | 1.2 | 13 | 8.8 |

We append to one plain file an epoch. It is the smallest, dropping an epoch is one unlink, and behind a
four-method directory interface the simulator can run the real recovery code on a failing disk. The
price is that recovery is ours to get right.

## Three decisions in recovery

These we settled by argument and test, not by timing.

**Going on after damage.** Stopping at the first bad record lets one flipped bit lose the rest of an
epoch. Scanning for the next valid checksum lets a payload pose as a record. Fixed blocks, as in
LevelDB, are safe, but split records, which complicates reading by offset, and lose the rest of a block.
We start each record with a secret random marker, kept in the file's name. A bad byte costs one record,
and a record's header costs 24 bytes.

**Torn or damaged?** Many logs call any bad last record torn. But it may have been synced, with a
receipt given for it. We call it torn only if the file ends before the record does, or in nothing but
zeros. So a power cut that saves a write's later pages but not its earlier ones is reported as damage,
which errs on the safe side.

**A failed sync.** Linux may mark the pages clean, so that a second sync succeeds and a restarted
process reads back data that is not on the disk. The log fails for good at the first error, and cuts the
file back to its synced length. If the process dies between the two, or the cut fails too, that hole
remains until the machine restarts.

## What we measured

`go test -bench . ./internal/node/wal`, three runs, ext4 on the virtual disk of a shared machine:

| | |
|---|---|
| append 20 records of 200 B, and sync | 0.39 to 0.43 ms |
| replay 18 MB (90,000 records) from the page cache | 35 to 36 ms |

The tests cut a file at every byte, damage every byte, fill the disk at every byte, and fail every
creation, write and sync both ways (lost; saved but reported as an error), with and without a power cut
after. They run on `memfs`, which is our model of a disk; these tests cut no real power. Reads by offset
are not checksummed, so damage that happens while a node runs is found only at its next start.
