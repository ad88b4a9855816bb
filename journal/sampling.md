# One sampling rate, or two

## The problem

A listing takes T true reports, and T is nine tenths of a just popular item's holders. So nearly all
of those must report, while an item with 200,000 holders must not send 200,000 reports to one committee.
Figures are arithmetic at 400,000 peers unless they say measured.

| | reports a holder sends a second | to a hot item's committee | a listing rests on |
|---|---|---|---|
| everyone reports, for 2 epochs | 28 | 200,000 | T holders |
| one rate of 2.4%, for 3 epochs | 1 | 4,800 | an estimate from about 32 |
| one rate of 38% | 16 | 77,000 | an estimate from 512 |
| **2.4%, and calls** | 1, and those called | 4,800 | T holders |

No single rate can keep promise 2. Once the beacon is out, a spammer can pick 32 recipients whose
tickets are low. With two rates the first only decides what is worth asking about. A just popular item
falls short of the 10 reports that earn a call once in 600,000, or once in 1,000 if only the first try's
71% arrive; one with 100 holders gets a call once in 5,000.

## What a call costs

Every peer downloads each entry: 43 bytes, so one entry for each of 50,000 items is 7 kB/s. And every called
holder sends a report, which costs the network about 30 kB if no hop drops it ([long lanes](long-lanes.md)).

- **The ramp.** Called holders report in the order of their tickets. At 3 s for each doubling a just popular
  item waited 16 s for its last holders, over half of the 30 s allowed. A ramp protects a committee only if it
  is slower than the way round through the jury, which we measured at about 10 s, so no ramp can do both. It is now 1.3 s for those
  who hold the item, and 8 s for those who get it later. The protection moved to the committee: a member
  that has four times enough reports keeps only ever lower tickets, and turns away any that nobody asked for.
- **The guess.** A call says which cutoff its sample suggests. The sample may have been picked, so the guess
  forbids nothing: those beyond it wait 20 s, by when a listing has usually said that they are not needed.
- **Calling again.** An item is held for three epochs, and was called in each. The second call is what
  counts a large item, from evidence older than the beacon. A member now skips it if an earlier one has counted
  everything that its sample shows. The sample can miss a later burst of 100 holders one time in 11, and
  one of 400 once in 15,000. A count can so be left a little lower than it would have been.
- **Proving once.** The sample of a held item trickles in for a third of an epoch, and each part raised the count. Members now wait for all of it.

## What we measured

`tallylab sim large --epochs 2 --epoch 2m --items 20000 --fakes 1000 --slice 4`, one seed, in its second epoch.
It has the target's 167 popular items a second, with sizes by Zipf's law, but follows only about 20 items; so
it shows the direction and no more. `3af02e5:docs/scale.md` has the full runs.

| | an ordinary peer, kB/s | of that, entries | receipts | bundles | reports | slowest first listing |
|---|---|---|---|---|---|---|
| an 8 s ramp, no guess, no waiting to prove | 267 | 100 | 55 | 48 | 28 | 36 s |
| all of the above | 207 | 64 | 45 | 42 | 21 | 24 s |
| and [no repeated findings](proofs.md#what-went-wrong) | 185 | 43 | 44 | 35 | 21 | 33 s |

The last column leaves out the spammer who avoids the sample, and is noise between the rows: they did not get the same items.
In the slow cases of the last row the call took 20 s, where it mostly takes 10; we have not found why.

That is still well over the 50 kB/s of the target. Two entries an item and the certificates come to 31 kB/s
before any report is sent, and a large item takes four entries and two rounds of reports.
[wide-networks.md](wide-networks.md) has what we did next.
