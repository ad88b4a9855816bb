# The way from socket to socket

**The problem.** Routing, links, waking, the log and the API took about 2% of a core at a peer among 500. A thousand peers fit one machine only if that is 0.85%.
**That is missed.** We reckon that it is now 1.3%. The rest is the kernel's price for frames and syncs, and a long tail of cold code.

Costs are hundredths of 1% of a core, on a machine that other work kept 60 to 95% busy.

## The roofline

| | each, with cold caches | a second, at least | cost | at e5818cad | now |
|---|--:|--:|--:|--:|--:|
| a frame, both ends | 28 µs | 92 | 26 | 229 a second | 194 or fewer |
| a sync | 300 µs | 6 | 18 | 10 | 6 to 10 |
| a call of the API, without its stamps | 250 µs | 7 | 18 | 8 | 7 |
| waking | 35 µs | 40 | 14 | | |
| a routed message | 0.3 µs | 3,300 | 10 | | |
| | | | **86** | | |

The counts of frames and syncs are an ordinary peer's among 1,000, in three sites. So the target is the roofline of TCP, ext4 and `net/http`, with nothing left for the collector.

## One carried probe

| | before | after |
|---|--:|--:|
| copies, outside the kernel and TLS | 4 | 4, into buffers that are used again |
| allocations: its own, and its two frames' | 3 | 0 |
| look-ups in maps | 5 | 4 |
| queues looked at | 12 | 1 |
| bytes of header | 9 to 11 | 4 to 6 |
| links that a tick looks at | all, twice | those that are due |
| switches of goroutine | 0 | 0 |

`BenchmarkCarryingProbes`, a tick with 120 of them, went from 86 µs to 71 (`ef63dd17`) and then 58 (`e4c0633c`).

## What each change gained

Runs a minute apart differ by a tenth. So half of the nodes of one network of 84 ran each program, and `perf` charged their stacks.
**Our first such figures were wrong:** the even nodes had more mail. A fair one takes both orders.

| change | gain | how it was measured |
|---|--:|---|
| lent frames, one list for a tick's messages, only due links (`ef63dd17`) | 10 to 25 of 340 | 42 nodes, one run each; allocation fell by 5 |
| a juror who is not dialled is not looked at (`94a14e6f`) | 6; 11 at a liar | the profile of 500 before it |
| [the wheel's full turn](wheel.md#the-full-turn) (`e5a10cd0`) | about 40 frames a second among 1,000 | reckoned; with lazy receipts, 163 became 135 among 84 |
| short headers (`e4c0633c`) | about 16 kB/s among 1,000 | reckoned; the benchmark sends 18% fewer bytes |
| fewer contexts and passes over JSON; past listings read without a goroutine | 4 | the profile, one order |
| allocations are not sampled | 1 | the profile |
| [a crowded machine's tick](crowded-machine.md) | 30, and then 11 | both orders; reckoned |

Four more were not measured by themselves. An awaited seal rides the next sync while there are over five a second. A new link's window widens faster, as it asked for 7 to 10 needless echoes a second.
Past listings are written at a random time, where all nodes did so as an epoch began. And an archive's summaries are hashed without being parsed.

## What lost

- **Our own TLS records** (`02091f9a`), with keys from `crypto/tls`, saved 6 of 300. That does not pay for keeping such code.
- **Huge pages for constants and the heap's start** (`f4919a25`) gained 8% in one order and lost 5% in the other.
- **A heap of 40 MiB** (`18425497`) left the collector at 5, and took 6 to 13 MiB. A revert that hit the wrong commit kept it in for ten minutes, and 760 nodes then took 54 MiB each, while dozens waited for huge pages.
- **A log of zeros, written ahead.** With cold caches an append and a sync take 297 µs and 4.7 waits; over zeros 199 and 2.9, or 167 with direct writes.
  It doubles what is written, and a torn record could no longer be told from damage. We did not build it.
- **Serving a message straight from its frame** would save under 1, by the benchmark's profile, and its role would run before the tick has noticed a pause.

## What went wrong

- With a heartbeat in every frame, two could wait out the peer's own pause, and made the round trip seem 600 ms. Those that are read together now count once.
- Scenes kept frames that were now only lent. A lent body is now wiped as its tick ends, so such a fault fails at once.
- A short header let a liar put 131,000 messages in one tick's read, four times as many as before. Reading now stops at what a window can hold.

## The second pass

The target was now 80, and **is missed again.** These are two profiles of `siege` among 150, where every honest peer is a juror. Others' changes lie between them, and rows that nothing touched fell by about a tenth too.

| | before | after | change |
|---|--:|--:|---|
| Go's monitor thread | 12.3 | 6.0 | The API's sockets are read and written by raw calls, as the links' are |
| asking which links have data | 5.5 | 3.5 | The kernel names a socket only when something new has come |
| finding the next hop | 1.6 | 0.5 | It needs one step of the way, and not all of it |
| the rest of 220 frames each way | | 64 | |
| 6.8 syncs, and reads | | 22 | |
| taking frames apart, and routing | | 20 | |
| the API's calls, without their stamps | | 25 | |
| waking, and chores | | 21 | |

A frame costs its two ends 31 µs: 16 in the kernel to send it, 5 to receive it, 7 in TLS. So only fewer frames will do much more. UDP would halve the price of each, and needs its own retries.
One client's `POST /v1/observations` took a median of 1.4 to 4.0 ms in three idle networks of 60, and 2.3 to 3.8 ms before the ring.

**At two hops** an ordinary peer's largest cost was checking the proofs that it only carried: 103 of 894, among 2,500. The first carrier now leaves that to the next peer, who bans the link for that prover alone.
So a juror can be sent a forgery each minute in the name of each committee, and no longer only one for each link. At three hops the second carrier checks, or those would be thousands. The gain is reckoned, and was not run at that size.

**Rules that we failed to remove.** Without sparing a slow neighbour long messages, `TestAFloodOfClaimsLeavesSlowPeersCurrent` fails on slow cores. Without dating an echo by the oldest bytes that it covers, it fails on thin lines.
