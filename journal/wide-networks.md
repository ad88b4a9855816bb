# Where the bytes and seconds went, at 400,000

## The problem

The first full runs missed most targets: 179 kB/s for an ordinary peer, 1.3 to 1.7 MB/s on panels and the jury, and
42 to 49 s to flag at p99. We logged every bundle, proof, proposal, finding and entry of a run, item by item, and read the slow ones.
Figures are measured in `tallylab sim large` unless they say arithmetic. Each is of one run, and runs of different code
do not get the same items, so differences under a tenth mean little. `3af02e5:docs/scale.md` has the final ones.

## What we found, and changed

**The way back was another way.** A report that only one peer holds was bundled 2.5 times. Lanes corrected digits in the
same order in both directions, so a receipt passed two committees that its report had not, and met a liar 56% of the
time (arithmetic). The holder then sent again, and to the fallbacks. Raising digits in the opposite order makes the way back the same.
[Our first estimates](long-lanes.md) had assumed that it was, and no test said so. Now one does.

**Receipts for called reports.** A called report cost 3.4 kB on its 15 lanes, and 6 kB or more in receipts (arithmetic).

| | for | against |
|---|---|---|
| one aggregate signature | a sixth of the bytes | a second key for every peer, and a pairing for each receipt |
| a short answer with no signatures | cheap, and keeps retries | any liar on any of the lanes can forge it. Our liars would not have, so it would have looked fine |
| send again while the item is unlisted | needs no answer | doubles the cost of every campaign that grows slowly |
| **no answer, and 21 lanes** | 99% arrive at once, so no listing waits 13 s for a retry | a called report is never `saved`; an unlucky committee costs an epoch |

The base sample keeps its receipts. A listing needs nine reports in ten, which 21 lanes give unless 27 or more of the committee's 40 lie:
about one in 100,000. With 38% lying or down it is one in 100 (both arithmetic). So the next epoch's try takes every lane.
Counts are now raised by an eighth, not a quarter: with the coarser step we saw one 23% low at 10,000 peers, and with the finer 12%.

**Editors raced.** Many entries were in two editions, and a panel made 1.5 findings a second where we meant 0.5. An editor
noted a proposal only when it voted, a slot or more after it came. And a ballot on findings takes a second, so
the rule against 1.5 s of quiet fired while one was open. Editors now note a proposal when it comes, and follow
one closely only if news has waited twice as long. A juror went from 1,420 to 620 kB/s, and editions from 1.4 to 0.65 a second.

**Provers starved.** A turn's budget held one long proof on its four lanes, and every member picked the same. Others
waited up to 25 s behind it. A turn now holds four, on two lanes each. A proof is cut to its lowest T tickets where the rest add nothing.

**Findings were lost.** The two desks are the same all epoch, with about eight honest lanes between them, and a finding took half of the lanes.
A lost one cost 6 s, and then every editor proposed it again. Now it takes all.

**A panel's desk got each proof twice**, shared and then proposed. Sharing it only with the next 13 editors took
the busiest from 1,330 to 1,050 kB/s, and 86 panels in place of 76 to under 1,000. That makes a captured panel 13% likelier.

**Two panels were too few at 10,000.** We had sized them by T, but a large item's proof has 512 reports however low T is.
At full load they missed 1,315 of 9,140 items, with starved provers too; that run had never been made. There are now 12, if the network has room.

**A count came late.** Once every run went on to its last deadline, `courts` failed: two of 207 counts came 0.4 and 5 s late, with
epochs of 60 s. A large item is estimated only in a later epoch. There we waited a third of the epoch for its sample, then called it, and
a guess that was too low or a restart added 20 s more. Members now call 16 s sooner if the sample is already too large for the
listed count. The same command then passed, but its second epoch has other items, and we did not measure the slack. It was [not the cause](#the-count-that-came-late-again).

| an ordinary peer, kB/s in the third epoch | 10,000 | 400,000 |
|---|---|---|
| before | 460 | 179 |
| no receipts for called reports, and shorter proofs | 461 | 115 |
| editors that race less | | 105 |
| the same way back | 313 | 88 |

## The count that came late again

At `f0d0734` the same `courts` run miscounted one item of 215, and took 39 s to flag at p99. We suspected the changes made since for
1,000 peers: how proposals are passed on, their size and order, weights and timeouts. **That guess was wrong.** We logged each member's every look at every item, and read the late ones.

**One honest lane.** The item's count was ready at 98 s, and no editor had it until 120 s. Its committee had exactly one honest lane to that epoch's
desk; two others of the 16 had two. A member sent a long proof on its own lane and a random one, every 10 s, four proofs at a time, and urgent ones
came first even if it had sent them already. So one lane carried about four proofs in 10 s for a committee that made more. Such a pair is
one in a hundred (arithmetic, for two lanes or fewer), and the earlier pass had the same lanes and luckier items.

| | for | against |
|---|---|---|
| more random lanes | simple | a given lane is still mostly missed, and each costs 90 kB |
| learn lanes from acknowledgements | few copies | any liar on a lane can forge one. Ours would not have, so it would have looked fine |
| a second panel for what is late | also serves a committee with no honest lane | the simulator plays one panel, so we could not have shown it |
| **each member its own lane, twice as often** | every lane in 5 s, for as many copies. An honest lane always starts at an honest member | one pair in 7,000 has none (arithmetic), and waits for the next epoch |

`TestOneHonestLaneToAPanelIsEnough` stages this. The old prover takes 40 s there, and the limit is 30.
That fix made the run pass, but with 8 s to spare, so we read on:

- **Recounts waited for a trickle.** One or two late reports of 2,000 kept an item "climbing" for 20 s. It must now grow by a 32nd.
- **Recounts began late, and all at once.** Each item now has its own time, between a twelfth and a quarter of the epoch.
- **Panels idled on a backlog.** They waited for company with a full proposal in hand, and put large counts before old proofs.
- **Small samples.** On 5 lanes about 71% of a sample arrives. In a committee with many liars that left some items under 10 until the retry, 13 s later. A first try now takes 11.
- **Restarts woke the dead.** A restarted member watched old tallies again, found their listings expired, and had the items called anew: 25 entries in the fifth epoch of
  one `whole` run, whose epochs had about 110. Loads are taken from the first three, so no figure had shown it.

| `400000-courts-1`, one run each | to flag, p99 | longest to count, of 120 s allowed | panel editor, kB/s |
|---|--:|--:|--:|
| before, at `25d49b9` | 38 s | 127 s | 788 |
| own lanes, busier panels, earlier recounts | 30 s | 112 s | 930 |
| trickles ignored, 11 lanes, recounts earlier still | 26 s | 96 s | 1,098 |
| no second long proof within 8 s | 27 s | 98 s | 964 |

Holders also stopped sending called reports that could no longer raise a count. We expected a tenth off an ordinary peer's bytes, and found 86 and 92 kB/s in two runs, for 88.

We came on a flaw in the simulator too. A holder that has never sent a report does not tick again after a beacon, so its part of the next sample waits until mail wakes it.
That makes the spammer who avoids the sample look slower to catch than he is. We left it, rather than ease a test that had just failed.

## A real node's memory

Adding up live heaps had given 62 MiB, and we had called 96 on a process likely. A real node with all its links, a full list and an average relay's mail took **123 MiB**.
The sum had left out that a recounted item is in two epochs' lists and calls, and the collector's room.

| change | MiB, from heap profiles |
|---|--:|
| no record of a report until it is sampled or called | 8 |
| calls in a sorted array, not a map | 5 |
| no index of the roster by key, and the ring's order not kept | 5 |
| collect at 10% over the live heap, not 25%, when little of it has pointers | about 9 (arithmetic) |

It then took 100 MiB, and 97 once the test sent editions four at a time in place of twenty. Collecting at 5% did not lower the peak. The roster's 21 MiB of keys and addresses could stay on disk, which we did not try.

## What we did not do

**Drop a flooding neighbour's link.** Under the aimed flood the worst-placed member gets 3 MB/s, nearly all of it straight from lying neighbours.
An honest hop passes about 16 KiB of a forged flow before it closes it, so four times that would convict the neighbour,
after 18 s of this flood (arithmetic). That would have met the target in our run. But a liar could send junk that nobody inspects
in place of fakes, and a mistake in the rule would let liars cut honest links. What bounds a lying neighbour is the link's reading limit.

**Shorter entries.** Naming an item that was called before by 8 bytes would save about 11 kB/s (arithmetic). An edition would then no longer prove a listing by itself.

**Recount from 512 reports.** An estimate needs no more, but every count takes T. Jurors would have to know that the item is listed already.

## A wrong turn

Parcels were taught to go straight to a neighbour while we were measuring, and a simulated holder said that it heard every
peer. Some of its parcels would have passed no liars at all. We stopped those runs, and it now hears only its neighbours.
