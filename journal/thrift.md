# What the runtime, the syncs and the batches cost

## The problem

A profile of `siege` among 84 processes gave a tenth of a node's CPU to Go's monitor thread, 7% to syncs and 23% to Ed25519.
A serial client waited 100 ms for a sync that takes one. And the lab gave its nodes `GOMAXPROCS=1` and `GOGC=150`, which a packaged node did not get.
[An earlier round](runtime-tricks.md) had deleted all tuning of the runtime.

## What each change gained

`siege`, seed 9, among 24 processes. All seven networks played at once on a machine that other work kept 84% busy, so they met the same noise. One run; each row adds to the one before.
The machine froze for 24 s after the costs were taken or while they were, which moved the wall clock past the trace's. Each network then had 4 to 9 violations of `once`, with or without these changes.

| | % of a core, under load | MiB |
|---|--:|--:|
| before | 6.23 | 29 |
| one term for each key in a batch (`6fc32da4`) | 6.04 | 28 |
| 2 ms of timer slack, and 12 MiB of garbage (`b5931b5e`) | 5.15 | 34 |
| syncs on demand (`2e4ce867`) | 5.15 | 34 |
| huge pages (`52498f35`) | 5.15 | 36 |
| a kernel timer, and raw reads of the clock and of cached log (`83f9d2c5`) | 5.07 | 36 |

- **Batches.** For each signature under one key, the library took 14 to 20 µs among 16, 12 to 14 among 128 and 13 to 14 among 512. Ours takes 10 to 14, 8 to 11 and 7 to 9 (three runs each, in turn).
  Under distinct keys it was a fifth slower, until it kept decoded keys. A test compares it with the plain verifier on 1,555 hostile signatures.
- **Syncs.** What a client, an update or a seal waits for is synced at once, and the rest twice a second. That costs the same, and a client no longer waits for a tick.
- **Huge pages** gained nothing here, and 3% and 5% in two runs on a full machine. [A thousand nodes](around-the-protocol.md#huge-pages) once gained 12%. They stay, for crowded machines, and cost 2 MiB.
- **The monitor thread** took 10 to 13% of a node. With slack it took 6% on a full machine: there any other timer's interrupt ends a slack sleep, we suppose. With the kernel timer too it took 1% where there was room, and still 6% on a full machine.
- **Threads.** A node has one until it uses 0.4 of a core. We did not measure that against Go's default, since the lab had always set one.
- **Heartbeats.** The link and the protocol both sent one after a second, so idle links carried two. Ending that, a needless read of TLS and a poll of 100 ms took 63 idle nodes from 1.22% to 1.09%, side by side.

## What is left

[The next round](daemons-share.md) began from here.
Allocation takes 6 to 18% of a loaded node, mostly to clear memory that has left the cache. A node allocates 2 MB a second: a sixth in the curve library, and the rest in dozens of places.
An idle node spends about 40% on its hundred frames a second, and 20% on waking.
