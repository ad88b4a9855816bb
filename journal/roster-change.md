# What a roster change and a restart cost

## The problem

Among 1,000 peers on machines that were 58% busy, `rosters` left 13,074 items [never listed](three-sites.md). And after a loss of power, a holder took its mail up to 20 s after it was back.

We sampled every node every few seconds, and found four costs in a change. E is the new version's first epoch.

| when | what | how much |
|---|---|---|
| the start of E − 1 | every peer dialled some 66 new neighbours at once, from both ends | about 2 ms for each end of a link, on the rented machines |
| the start of E | every holder sent a whole epoch's mail again, at once, and got new receipts | 20 s of mail in under one; 300 s with real epochs |
| E and E + 1 | the old home and twin each handed every report over 20 times, and verified it first | 280 reports a second at each member |
| until E + 6 | each version's links had a frame a second, and its jury made pulses | about 90 frames a second, where a peer had 180 |

Reading a roster and its keys was our first guess. It did not show in any profile: vote keys stay decoded from one version to the next.

## Options for the last epoch's reports

They must meet those of E, so something is sent twice.

| option | why not, or what it gave |
|---|---|
| Spread the second sending over E | An item whose holders straddle the change would wait for up to an epoch. Not built |
| Send E's reports back to the old committees, as drawn claims are | It is naturally spread, and needs no handover. But after an exodus the old jury lists nothing. Not built |
| Only the handover, or only for items with two holders | It saves up to four fifths. Members that leave hand nothing over, and the second needs a way to pull. Not built |
| **File each report under both versions as it comes** | Drawn claims did so already, so this removed a condition |

The old version's receipt serves for both. A late version's backlog comes out of the repair budget.

## What each gained

`TestARosterChangeMakesNoBurstOfWork` simulates 66 peers under `siege`. These are multiples of a calm epoch's costs.

| | worst 2 s: CPU | bytes | during E − 1: CPU | bytes |
|---|--:|--:|--:|--:|
| before | 2.5 | 3.3 | 1.1 | 1.0 |
| filing ahead, a fifth of the handover, and spread dials | 1.5 | 1.6 | 1.2 | 1.6 |
| at `829074fc`, with the full handover again | 1.7 | 1.7 | 1.2 | 1.5 |

Those three were not measured apart. So the work is spread, and one epoch still costs a fifth more. On real processes it was nearer a third.

With 112 real processes on eight cores, 58% busy, `rosters` had a p99 of 10.2 s at `4feafa16`, and 4.6 s with them. Each is one run. With 147, which was 85% busy, `a4c60e4b` had broken `listed` 1,934 times.

Among 1,000 in three sites that was not enough. One run of two got through the first change, and neither through the second, two epochs later, when three versions are open.
From about 350 frames a second for each peer, TCP sent 3 to 8% of its segments again, against 0.3%. We take that to be the tunnels' limit. So the links of a version that carries no mail now have a heartbeat every 2.5 s, and its repairs wait for that.
Neither showed a gain by itself: the next runs left 8,562 and 12,081 items never listed. Most of those frames came from [slow echoes](three-sites.md#what-the-last-four-clusters-showed).

With that mended too, at `873f100e`:

| `rosters` among 1,000 | flag p99 (s) | never listed | an ordinary peer's % of a core: calm, dialling, E − 1, E, with three versions |
|---|--:|--:|---|
| 112 cores | 68.5 | 173 | 3.1, 4.0, 4.3, 5.1, and then the machines were full |
| 168 cores | 2.5 | 0 | 3.2, 4.0, 4.3, 5.5, 5.4 to 6.0 |

So the burst is gone, but we missed our aim of little more than calm, and none of this work gives way to first listings but a late version's backlog.
Every version moves every peer and every item. Keeping the layout while only a few members come or go would remove the cost, and needs a new roster format.

## Handing over only what nobody else sees to

**Staging it.** `rosters` among 36 simulated peers, twelve to a slow core, loses items as 1,000 did. The handover costs a member as much in a small network as in a large one.
Among 120 real processes in E, it doubled the Copies, and its checks were two fifths of an ordinary peer's Ed25519.

| option | why not, or what it gave |
|---|---|
| Keep the layout | Each version has a new seed, so that nobody picks a seat. Not built |
| Push items with two holders, and pull the rest | It would be exact, but is a new exchange. Not built |
| Fewer tries for all who stay on the roster | That gives up on a holder that lacked the version. Not built |
| **Skip a holder while the member's new seat hears it file that epoch, or send a sum that agrees** (`30f32aa8`) | One rule leaves the whole handover to leavers, late versions, and holders that fall silent |
| **An old version's provers wait 4 s for the new one's** (`ff9eef71`) | Both had proved the same recounts, to two juries |

Each is one simulated run, with `--sites`.

| cores' speed | code | flag p99 (s) | late | never listed |
|--:|---|--:|--:|--:|
| 0.22 | before | 58.9 | 14 | 14 |
| | both, on two seeds | 5.4, 4.6 | 0 | 0 |
| 0.20 | before, with no change of roster | 4.7 | 0 | 0 |
| | before | 87.0 | 105 | 61 |
| | skipping | 22.3 | 2 | 2 |
| | both | 17.5 | 3 | 3 |

So the provers' wait showed no clear gain by itself. `TestBusyMachinesGetThroughTwoRosterChanges` is the first row without the sites, where the old code broke only `stale`.

**Among 1,000 on 112 cores,** with both, no item or count was late, and p99 was 8.6 s. One peer, on a machine that was 96% busy, was stale for too long.
An ordinary peer took 3.2% of a core in calm, 4.1 in E, and 4.6 with three versions. Recounts in E's first half were 21 kB/s, against 31.

A second run, at `33003f47`, had one machine that was a third slower, and 67% busy in calm. The changes filled it until the mail ended. No item went unlisted, but 60 peers were stale, which broke `listed` 3,340 times.
Its peers were too few to slow the others' pace or tempo. That stays open.
A third, at `a1520154`, listed every item in time, but had 18 late counts, 156 stale peers, and a p99 of 13 s.

**What it costs.** A holder may file ahead, lose every copy of a report, and then go. That report now has about 25 tries and not 40, and a liar on the holder's path can keep one member from trying.
By arithmetic it then misses once in 7,000 at one hop, and once in 250 at two. It misses about once in 15 if only the home's tries count. Tallies ask both versions, and lose nothing.

**What is left** is the second filing, which first listings in E need, and so does not give way to them; and the frames of two or three sets of links.
To leave those reports unbatched would make every round's sums differ. To carry them on resting links would save about 20 frames of 280. We built neither.

## A wave of `stale` at a change

At `c8c6c1b0`, seed 3 of `TestSeedsWithRosterChangesKeepEveryPromise` broke `listed`. The item was on every list, but 18 peers doubted for half a second at one change, and 7 at the next, under an epoch later.
We suspected the handover, recounts and the beat. The fault was in the verdict, and whether a seed meets it is a matter of timing.

Firm heads stop when the fast clocks close a version. A closing head needs the slow clocks too, if liars do not vote, so the next firm head came after 4.9 s. A firm head lasts for 7 s, but a later bare one cut that to 4.5 s, and the new version makes one at once.
Such a head does not show that the witnesses can do no better, so it now shortens nothing. Peers already denied for that long when no bare head came. With only this change, the seed passes at `c8c6c1b0`.
Clocks that are the whole 4 s apart leave about a second for both ballots, so slow links can still bring a short doubt.

## Wrong turns

- We cut the handover to a fifth, as the holder had already sent the report. But [a leaver has not](bugs/a-leavers-report-was-not-handed-over.md), and one report in 600 was lost. `dcb0ace8` and `829074fc` undo that.
- Peers doubt for a few seconds at a change, until a closing head and then a firm one have come. Asking for those on six paths saved about one second in one simulated run, so we left it.
- We first gave receipts ahead of the version. Members then doubted their disks for longer after an outage, and two scenes failed.
- We first gave no second receipt at all. `TestRosterChangesUnderLoad` shows that a client who asks about E is owed one of E's roster, so asking now fetches it.
- Keys were compared as pointers, and a node reads its own again with each version. The simulator does not, so only real processes showed the burst of receipts.
- Signing undated claims from one stack, and not three queues, saved 15 lines. A scene relies on the order, so we left it.

## A restart

Fourteen of 147 real peers came back after 8 s. Each used 770 ms of CPU in its first 5 s, against 230 in calm: 130 for the replay, about 60 for the memory that it took, 65 for fetched batches and 70 for handshakes.
No part is large. But 71 peers need 39 core-seconds together, and their machine has three cores to spare.

Mail was late for two reasons. The API's port opened only after the replay, so mail was refused, and came again with a later stamp. It now opens first, and calls wait.
And a node answers 503 until it has an epoch, though it keeps the mail, and the lab's queue then sends only 16 letters at a time. That stays: an answer must have an epoch.

In three runs since, in which whole machines restarted, no item went unlisted. Most of their nodes gave an epoch within 12 s, and a few took over 20.
