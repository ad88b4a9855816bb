# Receipts: one root that the whole committee signs

## The problem

A report is saved when its holder has a majority's signatures. Every holder writes to every
committee, so in any period nearly every member owes something to nearly every peer: a million
pairs at 1,000 peers. The design warns that doing it plainly takes three times the machine.

## Options

Arithmetic, for each peer, with a period of 10 s for the first two and 5 s for the third:

| Option | CPU | Bytes received |
|---|---|---|
| A member signs for each holder | 1,000 signed and checked a period: 3.5 ms/s | 20 kB/s, over two or three hops |
| A member signs one Merkle root of all its holders | 1,000 checked: 4 ms/s | 84 kB/s, mostly paths |
| **All members sign the same root** | 47 batches of 11: 1.7 ms/s | 10 kB/s |

The design's hint, one signature for many reports, is the second row, and it is the worst: it saves
the signer's work, but the cost is at the holder, who still hears from 1,000 signers, each with its
own path.

So the member at the end of a lane gathers reports into a **bundle**, and every member signs that
bundle's root after syncing it. The holder gets one path and eleven signatures, in one message, on a
direct link. The bundle then turned out to be the right unit for everything durable: one record in
the log, one id to compare when a member catches up, one root to ask about.

Measured at 1,000 peers with a third lying: receipts are 7% of a node's CPU and 13 kB/s, and the
median report is saved in 3.9 s.

## Past the majority

Eleven receipts can all be liars', in one committee of twenty. We first thought of sending copies
down every lane afterwards (130 kB/s), then of naming the reports (14 kB/s). Naming the bundle's root
is enough, and costs 4 kB/s (measured): a member that lacks it says so, and is sent the reports.

A lane's end that says "my committee has no majority" sends the holder to a fallback committee at
once. A liar could use that to scatter an item's holders over three committees, none of which has T.
So a report is not finished when it is saved, but when its *own* committee has also named a bundle
for it, and that bundle is probed like any other.

## Checking all eleven

We first refused to check only some of the signatures, since by arithmetic it saved 1 ms/s of 20. On a
full machine they were 9% of a node's CPU, and we changed our minds: see [checking-less](checking-less.md).

## What it costs

Time. A bundle gathers for a fifth of an epoch, at most 4 s, and each hop may wait a second for
company. That is fine for `saved`, whose target is 30 s, and it was most of the baseline's time to flag.
