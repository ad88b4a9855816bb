# When every signer may be a liar

## The problem

Liars hold the majority of one committee in twenty. They can give a holder a valid receipt and drop its report. If all twelve paths of its first try also had liars on them, which happens to about
1% of reports there, no honest member has it, and the holder has stopped trying.

## Options

Both were built. The figures are from 1,000 peers with no liars for the first (simulated), and under `siege` for the second (real processes).

| | bytes | signatures checked a second | code |
|---|--:|--:|--:|
| Send the report itself on the other nine paths (`433878b`) | 29 kB/s | 126 more | 12 lines |
| **Name the item on those paths, and send it where it is missing** | 10 kB/s | none | 60 lines |

We began with copies, because they are simpler. Signatures then turned out to be over a third of a peer's CPU, and copies a fifth of those.

## What failed

A probe goes once, and nothing answers it if all is well. So one that is sent into a cut is lost. In one simulated run, four holders got a liars' receipt during a split, probed into it, and their item was never listed.
A reporter now probes again, after it has regained neighbours, for the reports that were signed for meanwhile. It also does so for all its reports after a restart.
