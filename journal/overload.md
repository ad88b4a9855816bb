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
