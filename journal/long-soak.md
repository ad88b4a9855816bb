# What 13,680 seeds found that 1,500 did not

Soaks of a few hundred seeds had been clean for a long time, and so was one of 1,500. At `ef0ff94`, 22 of
13,680 failed, and at `87192b9` 15. None listed a rare item, lost a saved report or moved an epoch.
`3af02e5:docs/promises.md` has the latest totals. `tallylab soak --replay SEED` plays a seed, but only
at one commit: any change to the protocol moves its draws, so a seed that passes afterwards proves little.

## Two minorities in turn are not a majority

Six peers were not stale in time. In each case one fault handed over to another: most neighbours were paused, say, and 300 ms before they
resumed a partition took the others. The peer never had a majority, but within 4.5 s it had heard from
one. We had asked of each neighbour "heard lately?", and the promise is about all of them at one moment.

A shorter memory would not do, since the gap can be any length. Each link now has the span over which its
pulses have kept coming, and a peer is stale 4.5 s after the last moment that a majority of those spans share.
Breaks shorter than 1.6 s still cannot be seen.

## A small network can have no honest lane

The rest were late listings and counts, mostly of buried items, in networks of under 50 peers. In seed 106595 a report
went on one lane of three hops, where the timeout is as long as the epoch. So we started on several lanes,
probed sooner, and passed bundles on among mates. Two seeds still failed, and no timer could have saved them.

- In **105039**, seven holders sent an item on every lane for 40 s. Only three of them ever reached an honest member of its committee.
- In **105651**, with no fault, every honest peer went stale. Of 26 honest proposals in one epoch, 3 were certified.

By the design's arithmetic, a lane of three peers is honest 30% of the time, so two committees have no honest lane among 12
with a chance of 1.5%. For 21 lanes of two peers, as at 1,000, it is 4 in a million. The trouble belongs to small networks.

| way round | why, or why not |
|---|---|
| a detour through a third committee, or a change of lanes inside one | a flow would no longer have one way to each peer, which is what lets it go unsigned |
| gossip | every peer pays for what one committee needs |
| larger committees | with 40 peers there would be one |
| **a direct link to the lane's end** | up to 65 peers, all are neighbours already. Nobody is on the way, and the link names the origin |

Tips, probes, votes, proofs, repeated shares and every remedy for a lost report now go direct where they can. That is fewer bytes, not more;
at 1,000 peers it concerns the six neighbours on the ring. With only this change, both seeds met every duty in under 30% of its time.

It has a price. The soak's plain seeds are all fully linked, so of the lanes they now try only reports' first tries, receipts, shares
and questions. Votes, proofs and tips meet liars on lanes only in networks of over 65 peers: some sampled seeds, the larger
simulations, and real runs. And a network of a few hundred peers that is given more hops than the default has few lanes and few direct links.

## Slow liars were taken for overload

In **103001** a peer lacked an entry 10 s after a heal, though thirty neighbours had offered it within a second. Three of the
four peers cut off with it were slow liars. Its strain, measured on the links that were left, was at the maximum. It asked
the first neighbour to come back, another slow liar, and gave it 8 s.

Strain now needs links to most neighbours. And an ask's timeout follows the strain as it falls, in place of being fixed at the asking.

## A holder that loses its disk

In **111324** a liar swallowed a report, and its holder's disk was wiped two seconds later. We wrote here that no honest
peer had it, and that nothing could be done. That was wrong: six honest spotters had its tip. What they lacked was another holder's,
which a partition had eaten. Tips are now sent again after a loss, and in a fully linked network three of them leave in the next tick.

This narrows the gap, and cannot close it. A report that is not yet `saved` lives on one disk and in the spotters' memory.

## Looking at near misses

A failure in a thousand seeds is slow to find. A throw-away build printed, for each run, the largest part of its two epochs
that any duty took. On `hostile` with epochs of 10 s, the first few seeds gave 77%, 83% and 84%, all for counts:

- An item listed at 5, with 7 holders, needs 6. But 6 is not a quarter more than 5, so the count waited for the very
  last report, and would have waited for ever if that were lost. The quarter is now rounded down.
- That report came after a timeout. Members then waited 3 s more for the count to settle, and two in three let a turn go by. A late report now ends both waits.
- After a heal, reports went again on one or two lanes, met liars, and waited out a second timeout. A fully linked network now adds six.

The worst of the next 30 seeds took 70%, and 6 s of that was two wiped peers waiting to be sure of the epoch.

## The unsaved tail

With liars silent and 5% down, 99% of reports must be saved while they are held. At 120 peers and epochs of 10 s, six seeds gave
98.7% to 99.7%. We did not trace the lost ones, but by the timers a committee without a majority takes 6 s to say so, and each blind choice of a lane risks 7 s more.
A member that hears too few mates now says so as it bundles, and a holder starts on several lanes to a fallback: 99.5% to 100%.
It also replaces a closed route with four lanes, not two: 99.75% for one seed, and 100% for five. None of this acts unless a link or a majority is missing.

## One probe is not enough

To save frames, a probe had come to go on half of the lanes, so that a member might hear of a bundle only once. In
`TestAReportThatOnlyLiarsSignedIsCounted` a link was reset as the one probe went to the one honest member, and the next reached it 34 s later.
Reprobes shared their place among the lanes with probes, and with 22 lanes could have kept to the same three. They now
have their own, and a fully linked network probes every lane twice.

## Where that left us

While these changes landed, 630 new seeds broke nothing, and the slowest duty took 52% of its time. Nor did 218 more in which
we wiped an item's last holder within 3 s of its delivery. That is too few to show a rate of one in 10,000; the slack is the better evidence.
