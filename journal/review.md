# A hostile review of the protocol

Once the jury had landed, one of us who had not written the protocol read all of it, looking for what
a third of the peers could do on purpose. The random liars of the soak had found none of what follows:
each attack needs a particular message at a particular place.

Every finding in the tables was first a failing test, and the figures are what that test printed before
the fix. The tests are in `internal/lab/ambush` (34 real peers that tick in step; a few seconds in all),
but for the disk's, which is in `count/role`. They show the fault at its source. What it would have done
to a whole network is our reasoning, not a measurement.

We found no way to list an item without T true holders, to raise a count, to count a report twice, to
move an epoch back or ahead, or to cause a panic. Those rest on a few checks that everyone makes alike.
What we did find is in the machinery that shares things out: flows, quotas, queues and patience.

## Lost reports and buried items

| attack | seen | fix |
|---|---|---|
| A member can make up any flow on its own lane. It sent a mate forged tips in others' names, and the mate closed those origins' flows **on its own lane**, for good. One liar in a committee could so cut every lane into it, votes and beacon shares included. | 10 of 10 honest flows closed by one message each; the same at a stand-in, which serves two lanes | Reports, tips and proofs are taken only at the end of their lane, and a tip remembers the lane that it came down. |
| The same way, it replayed one true report until its holder's quota was spent at an honest member. | the holder's reports refused as over quota | The same. |
| A liar's Merkle tree can have two leaves for one holder. The holder probed the root for the first leaf only, and believed that the second was placed. | the report had not reached its committee after 26 s | A root is probed for every report named under it, in each committee apart. |
| A leaf that names one report 4,096 times had its holder send them all again, against its own quota. | 8,192 copies | Only a report that is newly placed is noted. |
| 10,000 bundles of two reports filled the offer that a wiped member heeds, so it never fetched the true bundle after them. | not fetched in 20 s | Bundles are counted against a mate as well as reports, and the cap on offers follows from that. |
| On a claim network, the loudest liars claimed a real item too, so that its proof ranked behind their fakes; and no count could grow while any fake was urgent. | left out of the edition in 4 of 4 variants | A proof ranks by its T quietest holders, provers pick those, a much lighter proof replaces a heavier, and growth has a handicap in place of a lower class. |
| Copies of one true proof filled an editor's 32 MiB, and honest proofs were turned away. | not listed | Past 8 MiB an editor checks on arrival, and keeps the best of each item. It copies a proof, not the message around it. |
| No liar needed: a member that is catching up asked for no sync, and the log's refusal at 64 MiB counted as a failed disk. | disk failed | A sync is asked for after 4 MiB. |

## Honest peers made stale, or kept from starting

| attack | seen | fix |
|---|---|---|
| Protocol Buffers keep unknown fields, and no signature covers them. A beacon or edition padded by a liar was logged and passed on by every honest peer; four such beacons at each link's start would overflow its queue. | an honest peer sent a beacon of 1,048,639 bytes | The decoder strips them from what is logged or passed on. |
| One liar passed each new edition off as one that was missed, so that catching up never ended. With a new bundle each second it did the same to a member. | still stale, and still not signing, after 10 s | Catching up ends after 5 s, except for what most neighbours offer. |
| Sources were asked in the order of their offers, and liars can always be first: 500 ms each. | no honest neighbour asked in 2 s | Equals are drawn by lot. A gap is timed from the majority's offer, not the first. |
| Honest peers forwarded junk until the link between two of them would be reset. | 5.2 MB in a second, on a link that reads 2.6 | A link takes 1,152 KiB of parcels a second, and then a trickle from each flow. A parcel for all members is at most 512 bytes. |

## Cheap amplification

| attack | seen | fix |
|---|---|---|
| Asking for one edition over and over, at 16 bytes a time. | 3,000 copies in 3 s | Repeats are served at 32 KiB a second. |
| Questions about a much-held item. | 1.4 MB on a link from 1,000 questions | A lane's allowance went from 2 MiB a second to 256 KiB. |
| A false proposal in each of an editor's slots, for every juror to check. | 4 of 4 checked | One for each editor and epoch. |

With all these fixes, `tallylab soak --from 20000 --seeds 150` broke no promise.

## What is not stopped

These come from reading and arithmetic. Only the first has [since been played](finishing-attacks.md#repeats).

1. **Liars can take the first half of a member's quota** with their own true reports, repeated and sent
   down every lane. Each holder is then left its even share at each lane's end: at 1,000 peers about 18
   reports with 30 s epochs, which is an average relay's need, and 46 with 5 minutes, a quarter of it.
   Retries spread over the other lanes, so an average relay is late, and one 30 times as large loses
   reports. Mates store all those copies too. The cure is a quota on distinct reports across the
   committee, with repeats answered from the receipts that exist.
2. **On a claim network, liars can still slow a chosen item.** They can add three claims to each of its
   holders' other mail, which makes those holders as loud as themselves.
3. **Bandwidth is bounded, not shared fairly.** Liars that fill a link starve parcels over 2 KiB on it,
   such as proofs of growth, and about 2,000 questions a second keep a committee from answering others.
4. **Fetched bundles are unvouched.** A lying mate can store four lanes' quota of junk at a member and
   not be convicted, since an honest mate may pass on the same. Junk that is all of one item makes a
   chain that costs its length at each addition.
5. **A lying majority of a committee can keep a restarted member catching up**, in the epochs that it
   reopened. Members that did not restart still prove.
6. **A probe names a root by 8 bytes.** With about 2^32 hashes a liar can make a false root pass for a
   bundle that members have, and so lose one holder's reports in one bundle, in that committee and epoch.
7. **Fake offers cost memory** up to their cap: with 5-minute epochs, 1,200 editions from each neighbour
   and about 17,000 bundles from each mate, in each epoch kept.
8. **Old rosters are trusted for ever.** A beacon does not name its roster version, so a peer that slept
   through a change can be held on the old layout until an honest neighbour tells it, and believes a
   majority of the old keepers and jurors. A keeper that signs a share with the old key in that state
   can be taken for a cheat. A signed roster that surfaces late reopens the epochs that it covers.
