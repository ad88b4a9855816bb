# Following an item to its fallback

## The problem

[The outside check](outside-check.md) saved three reports of an item at its home, paused that whole committee, and delivered the item to two more holders.
Those went to a fallback. Neither committee had the four that a listing takes, and nothing told the first three that anything was wrong.

## Options

| option | why not, or what it cost |
|---|---|
| Send every report to a fallback too | Twice the reports and batches, always. Not tried |
| The home copies items of two or more holders to the fallback | It misses a single early holder, and the fallback would prove everything a second time. Not tried |
| Move reports once three new ones have timed out | A holder with little mail never learns |
| Probe the home now and then | Cheap, but one liar in the home, answering as usual, hides the failure. Not tried |
| Ask a silent home for a receipt again, on twelve paths | Every member that a retry reaches makes a batch of it. Among 100 simulated peers with 0.3 messages a second each, receipts grew tenfold, and bytes received from 5.3 to 11.7 kB/s |
| **The same, on the last receipt's path first** | 5.9 kB/s in that run, with the same time to flag |

A holder that hears nothing from a home for half an epoch asks. After two tries it sends that home's recent reports to the fallbacks, as fast as it earns retries.
With the planned mail at 1,000 peers, each home gives each holder a receipt every few seconds, so nobody asks.

The check's `split_holders` now passes, alone on 44 real nodes and among all seventeen faults on 50.

## What it does not mend

- **Large networks.** At 400,000 peers nearly each of a holder's reports has a home of its own, and watching them all would take three more receipts for each.
  So asking is held to an eighth of the planned mail. By arithmetic that covers every holder up to about 10,000 peers. Beyond that, neighbours could tell each other
  which homes have failed them, and a holder ask only those. We have not built it.
- **Replayed receipts.** A receipt has no nonce, so a liar that kept one can answer with it.
