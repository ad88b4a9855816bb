# Evidence: what a report carries, and who checks it

## The problem

Promise 2 cannot be kept on a peer's word: 0.4% of the peers lying about an item look exactly like
0.4% holding it (the design has the argument). So a report
carries evidence of delivery. Two questions were left to us: how a member knows whom a report is
from, when it came through forwarders who may lie, and who pays for checking.

The second matters because of the rate. At 1,000 peers a member keeps 14 x 2 x 21 = 588 reports a
second. Checking them all would take 10 ms of each second at the design's best figure of 17 µs, half
of a peer's whole budget, and four in five are of mail that nobody else saw.

## Knowing the sender

These figures are arithmetic, from the design's costs. We built only the last.

| Option | Cost for each peer | Why not |
|---|---|---|
| The holder signs each batch | A holder writes to 47 committees, so a batch is about one report: 588 checks a second, 23 ms | Over budget by itself |
| A MAC for each member | 21 tags on every report, 168 bytes more on 110; a shared key with every peer | 400,000 keys at the target, and a MAC convicts nobody to a third party |
| **Nothing but the evidence** | 0 | |

A stamp already names its recipient, so a forwarder cannot make or reassign a report, only drop it
or send junk. We made a claim the same shape, a stamp signed by the holder itself, so both schemes
are 71 bytes and take one code path.

That leaves junk: whom do we blame for it? Nobody can prove who made it. But a lane is a fixed path,
so (origin, lane), which we call a **flow**, has one way to reach any peer, and each hop checks that
a parcel came from the hop before. If a flow brings a forgery there is a liar somewhere on it, and
that lane was lost to that origin anyway. So the flow is closed, and no signature is needed. An
all-honest path can never be closed.

We got this wrong once. We took reports and tips from any parcel that ended at a member, including
one passed on by a mate, so one lying mate could speak on everyone's behalf and have all their flows
closed. The [review](review.md) found it. They are now taken only at the end of their lane.

## Who checks

| Who | Checks | Why |
|---|---|---|
| The holder | each of its own | so that a bad observation gets an error, and the holder is never blamed |
| A forwarder | one report in 16 kB | a flood of forgeries ends at the first honest peer |
| The lane's end | all that it bundles, in one batch | 28 a second; from here on a forgery convicts the mate that bundled it |
| Other members | one in 64, and all that go into a proof or an answer | a forger is caught after a handful |

An unchecked report never displaces a true one. When two differ for one (item, holder), the one in
place is checked, once, and gives way only if it is false.

Measured later, at 1,000 peers with a third flooding (profiles of 63 honest nodes): the lane's end
took 3.5% of a node's CPU and the spot checks 1.2%.

## Dates

An epoch is a span of the wall clock, and evidence counts from the epoch of its own date. We
considered "the epoch in which the node accepted it", which is how the design words it, but a juror
cannot check that, and promise 2 depends on every peer agreeing which epochs a delivery is in. The
price is that in the instant around a boundary an answer's `epoch` can differ from the report's, so
each result also has `report_epoch`.
