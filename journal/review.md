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

## A second review

Another of us later read what had been added for speed: inheritance, settled committees, passing bundles on, direct parcels, the gate, and
ranking by age. Again each finding was first a failing test in `internal/lab/ambush`, and the figures are what it printed.

| attack | seen | fix |
|---|---|---|
| One lying mate made a node refuse its relay's mail. It forged growth of listed items in fetched bundles, which convict nobody, let the member pass up its first turn, and kept them growing. They then counted as overdue at the jury, though never sent or checked. It takes epochs of a minute or so, and a network that is not fully linked: the defaults at 1,000 peers. | sightings refused, for 36 forged reports | An item that is growing again is not waiting for the jury. |
| A `missing` reply is as long as its probe, and spends the member's own flow. Two liars' probes used it up, so that all else it sent down that lane, votes too, was dropped for the second. This is older than the rest. | 17 of the member's parcels refused, and an honest probe unanswered | Such replies get a quarter of a lane's allowance, and after that a trickle for each flow. |
| One new report, even a forged one, had a whole bundle passed on. Liars can give each member different ones. | 10 bundles of 501 reports made the members send each other 5.0 MB | Half of a bundle must be new, and 8 reports of a fetched one are checked first. Probes look after what is not passed on. |
| A liar that got an item first proved the least that was news, with its older stamp, and the editor took that for the item. | a count of 4 proposed, with a proof of 30 at hand | All proofs of an item rank by the oldest date among them. |
| Liars on the lanes answered direct probes in the members' names. That used up the one resend, and drew it down their lane. | the report had not reached its committee after 26 s | The resend goes directly whenever it can. |

We found no fault in inheritance, by reading it against late and missing beacons, replay, frozen and spoiled tallies, roster changes and the oldest
epoch. Nothing keeps a message that the decoder reuses. The gate cannot stick: its limit grows geometrically past any overdraft. Receipts that
go unchecked are still probed, and are checked before a client hears `saved`. One guess was wrong: we expected expired tips to pass for enough,
but the test passed, since they are filtered out earlier.

Left open, and in `3af02e5:docs/security.md`: editors' flight times, which liars can raise by releasing several certificates
at once. Leaving out those that were overtaken would stop it, but would also leave out the slow ones that the measure is for. Repeats were still bundled
again, too ([since capped](finishing-attacks.md#repeats)). A cap for each report would still leave liars all their reports times every lane, and would refuse a holder whose receipts were lost that often.
What settled committees cost is worked out there (`3af02e5:docs/security.md`) as well.

## A review of the jury's economies

Someone who had not written them then read the changes that let a jury do less: smaller samples, rests, renewed holds and needless proposals.
Each attack was staged first, in `internal/lab/ambush/timing_test.go`, with 34 peers and a third of the editors or fewer.

| the attack | before | the fix |
|---|---|---|
| Liars had a slot certified 5 s ahead, so that no other edition was the newest. Three more, let out 1.4 s apart, kept the jury too busy for an empty one. | in a quiet network an honest peer was stale | Any edition whose slot is under 4 s old counts as having come. A jury is busy only while that slot stays so young. |
| Liars let editions out late, so that the jury seemed slow, and proposed an item anew whenever its hold ran out. | listed after 16.7 s; after 4.7 s with the fix | A hold and its renewals last 4 s at most, or a quarter of a short epoch. That does not bind an editor that is itself strained or crowded, as renewals are what keeps a real overload from feeding itself. |
| A juror always checked the same four of five holders, and only checked reports add to a load. So the fifth never grew loud. | 1,600 fake claims by five liars, and no proposal refused | If a sample's holders are all loud, the quietest other is checked too. Charging unchecked holders would let liars make honest ones loud. |

By reading alone we found no way to a false listing or a count that is a quarter too high: a sample has T reports, and an editor learns a juror's order
only by risking its one false proposal. A member that catches up while it hears only its mates may be missing what the rest of them have, but so may any
member after a cut, and it fetches that when their links come up. With one, two or four honest members in a committee, liars that deflate, 72 peers with 26 links, and epochs of 10 s and 20 s, the simulator broke no
promise in about 300 campaigns a run, although members now pass turns. We did not make the measure of slowness proof against liars: in a quiet network most flights can be theirs.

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
