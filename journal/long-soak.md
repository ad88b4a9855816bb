# What 13,680 seeds found that 1,500 did not

Soaks of a few hundred seeds had been clean for a long time, and so was one of 1,500. At `ef0ff94`, 22 of
13,680 failed. None listed a rare item, lost a saved report or moved an epoch.
[promises.md](../docs/promises.md) has the latest totals; `tallylab soak --replay SEED` plays one at that commit.

## Six were not stale in time: fixed

In each, one fault handed over to another: most neighbours were paused, say, and 300 ms before they
resumed a partition took the others. The peer never had a majority, but within 4.5 s it had heard from
one. We had asked of each neighbour "heard lately?", and the promise is about all of them at one moment.

A shorter memory would not do, since the gap can be any length. Each link now has the span over which its
pulses have kept coming, and a peer is stale 4.5 s after the last moment that a majority of those spans share.
Breaks shorter than 1.6 s still cannot be seen. Two of the seeds are regression tests.

## Sixteen listed an item late: open

Nearly all are buried items, in networks of under 50 peers with lanes of two or three hops and epochs of 10 to 14 s.
We traced two.

- **Seed 106595.** With three hops a report's timeout is 11 s, as long as that network's epoch, and its first
  try is on one lane. One holder met a liar, and then a lane's end that claimed to have no majority. The fourth
  report arrived 21 s after the item became popular, with a deadline of 22. Sampled networks already start
  on several lanes; doing so wherever there is more than one hop is the obvious next step.
- **Seed 111324,** at one hop. A lying lane's end swallowed a report, and its holder's disk was wiped two seconds later, before
  any probe. As far as we can tell no honest peer then had it. It was never `saved`, but promise 1 counts a
  delivery from its acceptance, and we know of no way to keep that against this pair of faults.

In seed 105651 every honest peer was stale at the deadline, with no fault but the liars. We have not found why.
