# Lanes of three hops

## The problem

With 10,000 committees, links and hops trade against each other, and each hop is another chance of a
liar. Figures are arithmetic unless they say measured.

| hops | links | a lane has no liar |
|---|---|---|
| 1 | 10,038 | 44% |
| 2 | 237 | 30% |
| **3** | 102 | 20%; 30% for the holder's own |
| 4 | 75 | 13% |

At 1,000 peers a holder finds a lane that works, and keeps it. At 400,000 it sends to a given committee
about once in two hours, a try takes 13 s to time out, and a listing needs nine reports in ten.

## Options

| | arrive at the first try | cost of a report |
|---|---|---|
| one lane, then more | 30%; 88% after three tries, 26 s later | least |
| every lane | all | 40 parcels; and up to 40 copies in every member's log, with receipts for each |
| flooding from committee to committee | all | each hop goes to 40 members, who do not link to the next committee's other seats |
| **several lanes, one bundle** | 71% on 5 lanes; 97% on 15 | that many parcels, and one or two bundles |

A sample needs only 10 of its 32 reports, so it took 5 lanes, and a called report 15 ([now 11 and 21](wide-networks.md)).
The copies are
marked spare: a lane's end drops one that a mate has bundled meanwhile, and members' bundles are due at
different moments, so most are dropped. A liar can bundle a report first and keep the receipts, so a second try is not spare.

## What else assumed short lanes

- **Probes** repaired a bundle that a liar had shown to only some members, one member for each lane. Over three hops
  they reach a fifth. Members now offer each bundle to 6 mates, so one honest member that has it is enough, and a probe takes 12 lanes in place of 40.
- **Beacon shares** on 6 lanes arrive 77% of the time, which of the honest two thirds is barely a majority. They take 14.
- **Votes** needed nothing: a jury's committees are one hop from its desk.
- **A hot item's tally** is a chain that was walked for each report. Past 256 holders it has an index.
- **Quotas.** Liars have 170,000 true reports for each committee, enough to use up its members' quotas. Members
  now check tickets, which leaves them 2.4% of those. Claims cost nothing to make, so with that scheme they still can.

## Since then

Receipts were the largest part of a report's cost: 21 signatures, 1.5 kB, over four links. Called reports
[now go without](wide-networks.md), once, on 21 lanes.
