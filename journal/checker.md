# The checker

The rules are in [docs/promises.md](../docs/promises.md). This is how we came to them. All figures
here were measured, on one 32-core machine that was busy with other work.

## Following every list, not sampling

Promise 2 speaks of every honest peer and of items whose names we do not know, such as a flood's.
Lookups cannot show that. So the lab follows each honest peer's list through `/v1/changes`, and the
history stores each distinct entry once and four bytes for each sighting. A 48-node run of 90 s made a
file of 4.3 MB. `BenchmarkThousandPeers` checks two minutes of 1,000 peers at the full rate (36,000
popular items, 24 million sightings) in 3.3 s, using about 75 s of CPU. A simulated run of 31 peers
takes 52 ms with `tallylab check`, reading the file included.

The whole history is held in memory. A streaming checker would need less, but promise 1 looks two
epochs ahead, and histories from several machines arrive out of order.

## What the planted bugs taught us

- **The audit as first written could not see a node that forgets its log.** A majority gives receipts
  and a third crashes, so some member that stayed up always had the report, and a node whose replay
  dropped every record passed. Each audit is now repeated with the whole committee crashed.
- **It passed a second time**, through a fault in the checker. The search for the lost report ran on
  until the report's epoch was dropped, and we judged only the last answer, which nobody owed any
  more. We now judge the last answer that was owed.
- A sound network, restarted whole, gave one tally with no member's answer in it, and the report on the
  next try. Promise 3 sets no time for a restart, so one unanswered question is not a loss.
- Two plants broke no promise in some runs, and we replaced them. A node that judged staleness 3 s late
  was still stale within 5 s; links that go down after 4 s would explain that. A list that added counts
  up stayed unconvicted in one run of three; its sum depends on which counts are listed on the way.

## Who is in H

The design leaves an unreachable holder out of H "for just that long". We first left out any holder
that was away at any time in the two epochs. In one 48-node `churn` run that let 54 of 454 popular
items go unchecked. Keeping a holder that had one unbroken epoch and is back by the deadline brought
that to 16, on the same history, with no violation. The summary counts those as `lapsed`.

## The first finding

`tallylab trace hot --nodes 120 --popular 0.5 --rare 0.2 --rate 2 --epoch 10s | tallylab sim -` broke
promise 2 fourteen times on the first protocol, with no attack: reports are sampled at those
thresholds, and items with 36 holders were listed with counts of 38 to 41, where T is 37.
The same trace passes since listings rest on proofs.
