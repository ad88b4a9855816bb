# What a slow jury does with its time

## How we knew

[Crowding](crowding.md) ended with counts that came late on a full machine, and no idea which step lost them. `hostile` at 1,000 nodes on five
8-core machines showed it every time: 390 and 417 late counts in two runs. So we logged each step of one item in 32, and every proposal.
All figures here are measured, one run each unless we say otherwise, on virtual machines whose speeds differ by up to a half.

**Our guess was wrong.** Late counts were nearly all of buried items, so we had blamed holders' timeouts, and were about to have spotters
put their tips into bundles. The first late item that we traced was whole in its committee's tally after 3 s. It then waited 41 s for the jury.

The jury was busy repeating itself. About 200 entries a second were news, by our arithmetic, and editions carried 500. Of honest editors' proofs, half to
three quarters had been proposed before. Four things fed each other:

- **A slow jury proposed in every slot.** An editor proposes, news or none, if the newest edition's slot is 1.5 s old. Once editions take longer than that to come, this
  is always so, and all our care to gather longer when crowded did nothing.
- **A hold was good once.** When it ran out, every editor proposed the item until its edition came. Urgent proofs rode along in every proposal besides, ahead of growth.
- **Every member proved the same things,** the oldest first, a quarter of a second apart.
- **A liar could make the jury seem stalled.** It had a slot certified 4 s early; true editions then seemed older, and did not count as signs of life.
  Editors cut their proposals to a sixteenth, members their turns to a 128th, and gates shut.

## What we changed

| `hostile`, 4 epochs, seed 9001, five machines | late for promise 1 | flag p50, p99 (s) | accepted |
|---|--:|--:|--:|
| before | 390; 417 | 11.6, 95 (the first) | 80% |
| the four above: holds renewed, members take turns, an early edition stalls nobody | 915 | p99 113 | 79% |
| jurors check less; the slowest machine swapped for another | 485 | 8.3, 85 | 91% |
| a slow jury rests in every other slot; members start on different parts of a backlog; riders last; the gate rebounds | **0** | 4.9, 18 | 97% |
| most of that, on six machines, which are not full | 0 | 2.1, 6.2 | 98% |

The second row looks like a loss. In it one machine of the five was starved, and with it a fifth of the jurors, when a certificate already needs three
in four of the honest. In the third, every late case that we read had reached its peers; they were stale, being on such a machine or just wiped. Several small machines are
a harsher test than one large one, since nothing slows the quick ones down. We kept the changes for what the logs showed, and cannot say what each is worth alone.

**Jurors check what the tolerance needs.** They had checked 24 reports of a proof, or all of a shorter one. But the promise allows a quarter, and missing that much
padding once in 200 takes 7 checks of 10, or 15 of 24. They also keep to one secret order of holders, so a proof that comes again is free. The odds of a
count beyond the promise stay 4 in 10 million, by arithmetic; the price is that a lying editor can now often add one report to a small count.
We did not remember *entries* that had passed, which would have been simpler: each liar's try would then have added to the jurors who were fooled.

**Resting is not the sweeps that failed.** Those put all growth in one slot of three, and a liar there wasted it. Now growth is spread over every other slot, and
only a slow jury leaves the rest unused. Editions fell from 2.2 a second to 1.3, and each is a certificate for every peer.

## The lab was late too

Old results said that the lab "fell behind the trace" by up to 20 s under `steady`, and we had put that down to the full machine. It was most of the time to flag. The one goroutine
that plays the trace took the recorder's lock twice a line, and each edition sent a thousand watchers for the same lock. With three locks, and the rest of this file, the lag under
`steady` and `siege` went from 5.9 and 1.7 s to under one. Under `hostile` it is still 8 to 32 s. Liars also no longer sync their disks or check their own forgeries.
**Those gains are the lab's, not the node's,** and are in every comparison on one machine.

## The gate

Making the jury quicker failed the simulator's burst test: mail was still waiting at the end. The gate had always cut a relay to a tenth of what the jury could take, since relief
takes seconds to show, and then left the jury idle for 15 s while it grew back. It now rebounds, to three quarters of the rate at which the trouble began. That alone made it worse
(9,677 deliveries left, against 1,521): the second backlog drained slowly, as all members sent the same head of the queue. Shifting their starts cured it.

It then opened too readily. With 86 times the mail for 10 s (80 nodes and the lab on four cores or three), 3 runs of 8 had late counts. With a crowded node also pushing back
while editions are over 3 s old when they come, 0 of 5 did. That is few runs.

## Ten spotters

With the machine not full, the slowest items were those with exactly T holders, of which one's tip had met a liar on all eight lanes. By arithmetic that is 1.3% of
listed items: just enough to be the p99. Ten lanes make it 0.4%. On one trace of `siege`, on six machines:

| spotters | flag p50, p99 (s) | CPU | kB/s in |
|---|--:|--:|--:|
| 8 (`595e95d`) | 1.92, 3.48 | 1.51% | 150 |
| 10 (`28e64cb`) | 1.85, 3.06 | 1.53% | 153 |

Bytes already miss their target, but time to flag comes first.

## Not done

| | Why |
|---|---|
| A library that checks Ed25519 with AVX-512, for signatures are a third of a node | the one that we knew of was not to be had |
| One signed root for many stamps | it would flatter the lab, whose one source stamps everything; real gateways would share nothing |
| Sending votes to several editors, so that no liar can sit on a certificate | every liar's proposal would become an edition |
| Slowing a holder's way through the fallbacks when a liar answers at once | about 10 kB/s under `hostile`, by arithmetic, at the risk of the [share that is saved](fallbacks.md) |

## Where it ends

With four such machines, two of them slow, cutting the mail to under half left them 97% busy: what liars send does not fall with it. Promise 1 was then broken 2,970 times (with late counts put first even in a stalled jury, which we undid).
No gate helps there.

One machine of 32 cores is just past the edge: `hostile` still breaks promise 1 (`3af02e5:docs/performance.md`) in two runs of three, after its cuts heal. We found one cause, that a crowded holder did not probe
again after an outage, and fixed it (`5adaf9e`); the next three runs were no better. We would look next at how a healed peer catches up, since it checks every certificate that it missed while it fetches bundles too.
[That was not it](full-machine.md).

A run of liars at the desk also sets the p99 under a flood, we think, as each wastes its slot. [Standing in](standing-in.md) goes on from there.
