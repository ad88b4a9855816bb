# Mending a cut on a full machine

## How we knew

[A slow jury](slow-jury.md) left `hostile` at 1,000 nodes breaking promise 1 on one machine, by up to 49 cases. We meant to make a healed peer's catching up cheaper.

All figures here are measured, one run each, on one virtual machine of 32 cores with step-by-step logging. Its speed wandered: the same signature took from 42 to 78 µs on an idle core,
and fixed work cost 45% more in one run than in another. **So only large steps below mean anything.** Performance (`3af02e5:docs/performance.md`) has runs on a steadier machine.

**The lab had been sparing us.** With 600 processes waiting for 32 cores, nice -10 was not enough, and it ran up to 19 s behind. Its faults were late too, and not equally:
the cut of half against half, which should last 9.6 s, lasted 3.2. With the lab at nice -20 the same trace had 741 violations, not 2.

| `hostile`, seed 9501 | violations | flag p50, p99 (s) | accepted |
|---|--:|--:|--:|
| as it was, the lab 19 s late | 2 | 8.1, 25 | 82% |
| the lab at nice -20, and still up to 13 s late | 741 | 28, 133 | 63% |
| small posts after a refusal, and cheaper liars: the lab on time | 1,166 | 11, 67 | 81% |
| that, with priority for jurors and stale nodes, and an earlier gate | 218 | 27, 121 | 76% |
| no priority; a much earlier gate that stays shut in an outage | 20 | 42, 139 | 48% |
| the old gate, but shut in an outage; mending | **7** | 6.5, 67 | 80% |
| that, with priority only while late or stale (`e9e4b79`) | 122 | 8.7, 66 | 78% |
| **seed 9502:** no priority | 21 | 3.3, 67 | 81% |
| and a late report keeps its age (`b4f386b`) | **0** | 4.6, 63 | 88% |
| **seed 9503:** after review (`0a38643`), no logging | 14 | 4.5, 59 | 88% |
| **seed 9103:** the same, logged | 34 | 5.7, 67 | 83% |
| and a retry pays for three copies at most | **1** | 5.0, 67 | 81% |

The run with none also had the host at its quickest.

## Our first guess: less CPU

The profile is flat. Signatures are 30% of the machine, and jurors' are near their floor: 155 new items a second, times four reports, times 107 honest jurors. Links are 12%,
collecting and allocating 15%, and the liars and the lab together 35%. To have room we needed a fifth less, and found perhaps a third of that.

| | share of the machine, before and after | |
|---|---|---|
| the lab enters its stamps in the liars' ledger; liars collect less often | liars 29 to 27% | kept |
| a bundle's tree is hashed with one allocation | 1.4 to 0.3% | kept |
| a twin is turned away before the handshake's arithmetic | handshakes were 2.3 to 3.3%; not measured after | undone: it stopped only twins that name themselves, as ours did, and so weakened the liars. The runs with 122, 21 and no violations had it |
| a crowded node that is no juror ticks half as often | no change that we could see; frames fell by 5% | dropped, since it slows every hop |
| profile-guided builds | no change that we could see | dropped |
| checking 40 of a certificate's 81 signatures | would save 3%; but by arithmetic some peer would be fooled in one epoch of a hundred | not built |

## Our second: put the jurors first

A full machine shares its cores equally, so it slows most those with most to do, and those are the jurors. Raising their priority (`e9e4b79`, undone in `4da89a0`) did speed the jury: after a heal, in a shorter trace, it
certified about 400 entries a second where it had managed 80. But a quick jury makes more editions, each a certificate for every peer, and the others starved until a sixth were stale.
Worse, late editions are how nodes know to push back. **The slow jury is the fuse**, and we had put a nail in it.

## What worked

The violations came from the ten seconds of the cut, not from the load before it. Half of the machine's work stops in a cut, so gates opened, and relays emptied their queues into
a network that could not count. All of that was then done again, on a machine with no room, along with 18,000 handshakes.

- **A node that had no room before an outage pushes back during it.** One that had room still takes everything.
- **Links and editions come first.** For 4 s after the heal such a node sends no reports or probes and fetches no bundles. Peers that were still stale 10 s after it went from 20 to 4; later runs had none, and 12.
- **One handshake a link.** Both ends had dialled into the cut each second, so both got through.
- **Fewer useless certificates.** A stalled jury proposed the same 95 entries in every slot, and a dozen of those were certified after the heal. Now it rests every other slot, and an editor drops an edition that has been overtaken.
- **A late report keeps its age.** We traced one of the 21: its fifth report came 29 s after its mail, and then waited 15 s more, because members put a count first only once *they* had watched it that long.

**Then the retries themselves.** Items with just four holders were still late, even on a quicker machine. Tracing showed a report's second try leaving 41 s after its first. Retries are paced by the copy,
and one that has timed out goes on up to 19 lanes, so a holder got through about six a second of the 200 that a cut had lost. We had just slowed that pace, too. Charging three copies at most, as the rest are spares that
a member drops, took the p99 of the second try from 37 s to 26, and the last listing of an item from the cut from 45 s after the heal to 29. That is one run each, of a quarter of the items.
That run (`0dcc02e`) did so at every peer. But quicker retries also get round a quota that is far too small, so one of our planted bugs went unnoticed. It now applies only to a peer that has been crowded for a while,
as they were in that run. We have not run the narrower rule at 1,000, and whether peers with room should retry faster too is open.

An earlier gate also kept the counts on time, but refused half of the mail on a machine that could nearly carry it, and would have done the same to `siege` on a slow day.

**The lab's queue mattered too.** It had stamped a node's whole backlog afresh for each try, 100,000 refusals a second and nearly a tenth of the machine. It now tries a refusing node with 16 messages.
That made the simulator's burst test fail, since a large backlog then drains more slowly; the simulator's queue, which takes nobody's CPU, is as it was.

**Mending could lose a saved report.** At first a mending member did not serve bundles either. A reviewer showed that a wiped mate, which asks each source once, then called itself caught up without them. It now serves.

## Where it ends

The p99 is a minute, and that is the price: mail that is refused in the cut and for 30 s after it counts from when it was offered. The machine is about a sixth too small for this workload,
and **promise 1 still breaks on it**. With seed 9503 twelve peers were stale for 10 to 15 s after the heal, most of that time waiting to hear their neighbours, and two items were late.
Nodes went on taking mail through most of that cut, so few can have counted as short of CPU or seen the jury stall. We would next have a crowded peer mend whenever it is out of touch, whatever the jury does;
and keep a link's keys through a short cut, so that a heal needs no handshakes at all. (We did [the first](torn.md), and later [the second](suspense.md).)
