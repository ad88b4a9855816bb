# Committees and the overlay

## The problem

Every report must reach about 21 peers that nobody chose, over about 65 links a peer, with a third
of the forwarders dropping what they like. The design gives the shape: committees from a shuffle,
and one lane for each seat. What follows is what it left open. Figures are arithmetic or from the
design's `odds.py` unless they say measured.

## Numbers that do not divide

1,000 peers make 47 committees, 13 of 22 and 34 of 21, and 47 is no power of anything.

- **Routes.** A committee is a number of `hops` digits, and a step corrects one. Done in a fixed
  order that passes through numbers with no committee. Padding to a full power would give some
  peers several committees' links. We correct the digits that go down first: every number on the way
  is then, digit by digit, under one of the two ends, so it exists. The way to a committee also
  begins with the way to each one on it, which is what lets a hop check the one before it.
- **The 22nd seat.** Leaving it without a lane leaves it with 21 links, and stale whenever its
  committee has many liars. So a short committee has a stand-in, who serves two lanes. That costs
  34 peers a second set of links: `links_max` is 118 (measured) where most have 72.

## Small networks, and peers that slept

At 200 peers lanes give only 27 links. With a third silent, 2.5% of honest peers hear half of 31
links or fewer, and 6% with a twentieth of the honest down: promise 1 allows 5% in all. So each peer
also links to its neighbours on a ring, enough to make 64.

The ring's order does not change with the roster. We wanted that for another reason: a peer that
is off while the roster changes wakes up knowing only its old neighbours, who have all moved. Six
ring links stay, even at 1,000 peers.

## How many lanes a report takes

A lane's end hands the report to all the other members, so each extra lane that works costs a
member another 65 kB/s.

| Option | Bytes a member receives | Reaches the committee |
|---|---|---|
| Every lane, no sharing | 130 kB/s | each member two times in three, and no two the same |
| 8 lanes, shared | about 250 kB/s | 98% |
| **One lane that has worked, then others** | 65 kB/s | at once if the lane is good; after a timeout if not |

We took the last, and made it safe rather than quick: see [receipts](receipts.md). A peer's own
seat is tried first, because that lane is a direct link. Quickness comes from elsewhere:
see [tips](tips.md).

Our first version kept a lane for good once it had brought receipts. The simulator's liars then
dropped only the items they were burying and stayed in favour. A report that times out now goes on
three lanes whatever the route's record.

## Hearing

"Heard from a neighbour" first meant "read a frame from it". We saw on paper that a peer which wakes
from a pause reads old frames out of its sockets and takes them for fresh, which breaks promise 4.
Each frame therefore echoes the other side's last clock reading, and a neighbour counts as heard from
when *we* sent what it echoed. That also catches a link that works one way only, is the "fresh
challenge" that the design asks for after a start, and later gave us the round trip that
[overload control](overload.md) needs.
