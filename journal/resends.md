# Resends

## The problem

A holder stopped at its receipt. Liars who hold a home, and are on every path to its honest members and to the twin, could give that receipt and [bury the report](bugs/a-receipt-ended-delivery.md). With random seats that befalls about one report in 300 million among 1,000 peers. But the holder cannot tell which, since liars may bury only the items that they choose. So whatever mends it is paid for by every report, and must be cheap.

## Options

Only the last was built. The others' numbers are arithmetic.

| option | why not |
|---|---|
| Ask once more, through one via | In the scene that reaches an honest member two times in five. Each Ask also costs a verification and a place in a seal |
| Give the report to a neighbour in another committee, to send on all its paths | That adds about 60 rows to the 90 that a report takes |
| Take only receipts with far more than a majority | A silent third could then stop all receipts |
| Send names, and have a member ask for what it lacks | It saves most of the bytes, but no messages, and needs two more kinds of them |
| **Send the report to a few members who did not sign, in bundles** | chosen |

If all of a majority are liars, the rest of that committee hardly are. So each report goes to four of the members who did not sign its receipt, at the home and at the twin. A holder bundles a committee's reports for half an epoch, and 10 s at most. A member that keeps a report already, as nearly all do, only hashes it and looks it up.

## What it costs

`tallylab trace steady --nodes 130 --epochs 2 --scheme claim | tallylab sim - --calm`, one run each, with epochs of 20 s. CPU is by the simulator's price list, and was not measured on real nodes.

| under load, in the mean | without | with |
|---|--:|--:|
| CPU, in % of a core | 2.377 | 2.393 |
| received, in KB/s | 177 | 186 |
| p99 time to save, in s | 3.98 | 3.92 |

A larger network has smaller bundles and longer ways, and longer epochs have fewer bundles. Names in place of reports would win back most of the bytes.

## A stranded item in the slice

Once the slice stopped drawing such items again, `TestASliceListsDrawnClaims` met one, and failed. It needed all ten of its holders, and two had no honest path to the home.

| change, each on top of the last | that item |
|---|---|
| resends after 10 s at most, and not after 150 s | unlisted after 113 s. Four copies over three hops all failed for some holder |
| the copies to the home double with each further hop, if the receipt was another committee's | unlisted after 53 s, when the watch ended. One holder was still trying its ways for a receipt |
| the slice watches such an item for two more minutes, where promise 1 allows ten | listed |

Other items have the time that they had. We also weighed sending as many copies as bring the odds to 1 in 1,000. That is 17 here, for every report.

## What is left

- It lowers the odds, and does not end them. By arithmetic, all eight copies fail for under one stranded report in a hundred among 130 peers, and for about one in four over three hops.
- A slow report is not resent, since that would make floods larger.
- A restart bundles the last two shelves again. A holder that dies for good within that time sends nothing, which is S1.
- The slice no longer draws an item again if it has no honest path, and its stand-ins now ask through vias and resend.
- `TestASliceListsDrawnClaims` still fails with seed 4 in place of its own. That run has no holder without an honest path, and seven of nine items that begin as proofs are unlisted too. So we suspect its jury of 18, and did not trace it.
