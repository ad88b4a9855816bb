# What a member costs

**The problem.** Among 1,000 peers a member takes 340 reports a second from paths, carries 150, and gets 590 in batches. That took about 1.8% of a core, and the aim was 0.55%.
Its package had 2,473 lines, and the aim was a fifth fewer.

**The roofline,** by arithmetic, is 0.3%: 100 signatures a second at 15 µs, and about 1 µs of hashing and missed caches for each report.

**The result.** Among 63 processes under `siege`, on four cores of a busy machine, the member's share of a profile went from 1.01 and 1.01% at `e5818cad` to 0.63 and 0.77%.
The runs were in turn, and the second of the old ones collapsed. That includes the cheaper probes. **Both aims were missed,** and the package is no shorter. Its bytes did not change.

## What each change gained

Counts are of one simulated run of `siege`, among 170 to 320 peers. *Logic* is the member's share of a profile of the simulator, which has cold caches and no real signatures of reports.

| change | gain |
|---|---|
| Slots in pages that never move, with one table; a list for arrivals, and stock queues for asks and strays (`22b2f93f`) | 40 lines. Its CPU was not measured alone |
| Batches, and messages that need a check, wait up to 500 ms for each other; one spot check in 64; lazy signatures and receipts (`9000f34f`) | With the next row, taking and checking filings went from 0.61 to 0.55% on real processes, on a fuller machine. `saved` p50 rose from 1.55 to 1.85 s, and time to flag by 35 ms, or 55 at p99 |
| A share that completes a listing does not wait for the wheel (`8d7dd3b9`) | gave those 35 ms back, and 70 at p99 |
| A tree without allocations, no holder's key for a stamp, and the table's entries read ahead | 7% of logic |
| Nothing is checked of a trusted report, not even its date or committee | 12% of logic |
| Only the pile that something waits for is checked | 13.2 calls of the verifier a second became 10.5 |
| One ask in five is answered while the member's own seals are late | not measured. With slow syncs, receipts had tripled |
| Strays are verified together, and passed on at a quarter of the rate while pressed | not measured. In a collapse, copies and reports took 28 kB/s at a pace of 1 |

## What failed

- **Passing a message on before its spot check.** The lab's forgeries come 25 to a message, so ten a second reached a member's own batches, and each such batch was then verified singly.
  That cost all that was saved. Now a message that is picked waits, any with four reports is picked, and a forgery in a member's own batch ends its lane's trust.
- **The rewrite dropped the count of holders' own reports,** so any strain sent the pace to its floor. No scene of the member's showed it; `TestABurstThatNodesTakeIsListedAndSaved` did.
- **Counting every pass of a stray.** The first few of a backlog were passed on by all seats at once, and then came last at all of them: 7 of 3,500 never got home.
- **Letting all that needs a check wait.** In a flood that is every honest report too. `TestLiarsCannotFillAMembersMemory` showed it, and that the prover's larger watches needed a higher `ExcessPrice`.
- Growing a holder's terms faster, and no idle turns while mates are busy, gained nothing.

## What we did not build

| idea | why not |
|---|---|
| One sealer for the committee | It would save a dozen signatures a second: 0.03%. But `wait=saved` needs a seal within 500 ms, and [a liar can hold up a common one](seals.md). So members' own seals would have had to stay beside it |
| Shares as batches | An item is popular with just `need` holders, so shares set the time to flag. They are 5 kB/s, and announcing as many batches would take 10 |
| Turns of 4 s | About 0.13% by arithmetic, half of it in receipts. But `saved` p99 is 7.5 s in three sites, and would pass 10 |
| Logging a report only in its batch | A path's copy may be the only honest one, and would wait seconds for the disk |
| No batches at the twin | 33 kB/s, but fewer honest disks would have each report |
| Distrusting only the kind of message that was forged | It would spare 30 checks a second, but only because the lab's liars keep their real mail apart |

**What is left** is half signatures, 145 a second: 40 of lanes that have forged, 40 for proofs, 35 spot checks and 25 for the member's own batches.
The rest is flat. Most of the rules that remain are asked for by a scene; we did not try deleting the others.

## Under a flood of claims

Among 110 real processes on 16 cores, `siege --scheme claim` broke no promise, at a p99 of 7.3 s. Of an honest peer's 12.8% of a core, judging junk took 2.5, the collector 2.3, proving junk 1.3, and storing and batching about 2.
So no one cost is large, and **the target of 600 peers is missed.** A jury lets junk in at the planned rate, which is the same for any size of network. To lower that would hold large relays back too.

Among 33, in turn, on a busy machine:

| garbage that may gather | the collector's % of a core | an honest peer's | MiB |
|---|--:|--:|--:|
| 12 MiB | 2.8, 2.7, 2.7 | 14.9, 14.7, 14.4 | 59 |
| that of 4 s, up to a heap of 80 MiB (`1dd2a760`) | 0.6, 0.6 | 11.1, 13.0 | 91 |
| **the same, within twice the scanned heap, and only up to 10,000 peers** | 1.5, 1.5 | 12.9, 13.7 | 65 |

The second failed both tests of the largest node's memory. The third's gain does not show in the mean of a whole run.
A backlog of arrivals is also sorted without growing its list anew. That was a tenth of a flooded node's garbage; its CPU was not measured alone.

**We did not take receipts on trust.** Checking a few, and the rest when a client asks, would save about 0.1% of a core. But a forged one could then end a report's retries.

**Memory with five-minute epochs** is about 95 MiB by arithmetic, once five epochs are kept: 27 MB of that is slots. Only one epoch has been measured, at 60 MiB, so the target of 80 is probably missed.
Slots of 24 bytes would save 7 MB, and moving closed epochs to the log 13. We built neither.
