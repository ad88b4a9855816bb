# Overload: why the network stayed down

## How we knew

The first jury carried 600 nodes on 32 cores at 2.1% of a core and 103 kB/s each. At 1,000 nodes,
on the same machine and with the same mail for each, a node received 369 kB/s, three quarters of
the answers were stale, and it did not recover when the mail stopped (`632f8f7`; see
[baseline.md](baseline.md)). Being short of CPU explains slowness. It does not explain 3.6 times the bytes.

## What fed it

We found these by reading, not by isolating each. Every one is a timeout that assumes that silence
means a liar:

- A report with no receipts after 7.5 s went again on three lanes, then six, and each that arrived
  was bundled for 21 members.
- A notice not fetched in 500 ms was asked of the next neighbour, and then both sent it.
- A proof not listed in time was checked and sent by the next member, and the next: 21 instead of 4.
- A proposal not certified in 900 ms was made again, at full size, by every editor.

## First try: timeouts that follow the lag

A peer cannot tell a slow network from a liar on one link, but it can on most links at once. Pulses
now give each link's round trip. **Strain** is the round trip that a third of the links beat, less
400 ms; liars cannot raise it, since they have only their own links. Timeouts stretch by a few times
the strain. At 600 ms tips stop, and at 1 s the node answers 429, which is the push-back.

That was not enough. On a shared machine that was overloaded for a while, 300 nodes still received
402 kB/s and were 38% stale, all of them at once at the worst. Our reading was that the jury had
become the queue: while it is behind, every proposal is full, and full proposals keep it behind.

## Second try: ration the jury

If no edition has come for 2.5 s, or under strain, proposals and members' turns shrink to as little
as a sixteenth. Small proposals get through, editions resume, peers stop being stale, and counts
catch up afterwards.

It still did not recover. We could now make it happen at will, by pinning 120 nodes to two cores.

## Third try: stop retrying

Counters taken every few seconds showed holders sending nine times as many reports as they had, and
almost none of it from timeouts that strain had stretched too little. Peers were dropping out of touch
and back, and each return sent everything again; and unheard lanes were being given up for two new ones.
Now strain fades slowly, a strained holder waits forty times the strain, and does neither of those.
Reports sent in the worst nine seconds fell from 913 a node to 499, and the share saved rose from 80% to 95%.

But editions nearly stopped. A full machine gives every process the same share, and an editor needs
several times the mean, so the desk starves first. With a backlog everything is urgent, and the desk
spent its share reading proofs. An editor of a jury that is behind now turns proofs away unread.

## What else it took

- **Slow syncs.** At 1,000 nodes on one machine a sync took 4 s, though the same disk did 4,000 a second in
  2 ms each when the CPU was free. Bundles then found no majority in time, and holders sent everything to
  fallback committees too. Those waits now grow with the peer's own sync time.
- **The lab itself.** It fell a minute behind in runs that looked like the nodes' fault. The program that
  wrote the trace into the pipe was getting a thousandth of the machine. The trace is now spooled first.
- **Too much patience.** With all this a regression seed failed: a report, buried on one lane and then
  lost twice in a partition, ran out of tries. Later tries now go on ever more lanes.

## Where that left it

An overloaded network no longer multiplies its own traffic without end, and nodes do answer 429.
It is not cured. On a machine that stays full the jury gets less than its share, counts come late, and
**promise 1 is broken**; push-back starts too late to prevent that, because most peers' links still look well.
The figures are in `3af02e5:docs/performance.md`.

Under `siege` at 1,000 nodes on one 32-core machine, with 20 s epochs, one run each:

| Commit | Accepted of 14,000/s | Stale | Saved | Flag p50 | `listed` broken |
|---|--:|--:|--:|--:|--:|
| `de8ab7e`, after the second try | 6,088 | 79% | 22% | 116 s | 2,149 of 3,254 |
| `2e66342` | 10,352 | 18% | 89% | 32 s | 1,203 of 4,652 |

The seeds differ, and in the first run the lab was behind too.

What came next is in [sending-once](sending-once.md) and [crowding](crowding.md).
