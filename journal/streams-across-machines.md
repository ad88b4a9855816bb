# Streams across machines

**3,600 nodes with stamps hold on 792 cores, but for a few stale nodes. 1,000 with the settings of `init` broke promises under `failures` at every size that we tried, and on full machines they did not come back.** We mended two causes, and not the main one.

The machines were rented ones of 8 virtual cores, in three sites, with a round trip of 100 ms, 1% loss each way, and packets of 9,000 bytes. Other tenants took 1 to 26% of the median machine, and up to 68% of the worst.
An ordinary node among 1,000 took from 4.3 to 6.1% of a core in calm, by the machines that it drew. That is more than most of our changes gain, so no single pair of runs shows much. In all we used 741 core-hours.

## The questions, written before each cluster was taken

**First cluster: 21 machines of 8 cores, at `255bbc7b`.** One machine of 32 cores holds 700 nodes, and has no distance, loss or true loss of power.
Do 1,000 nodes with the settings of `init` keep every promise in calm, and through losses of power, empty disks, a cut site and two roster changes? What does a node with stamps cost on these machines, and so how many fit 800 cores?
The aim was 64 cores. The tunnels alone took about 40 in the last runs and the nodes 70, so 64 would only show overload. We take 168.

**Second cluster: two networks of 1,000, on 21 and on 36 machines.** The failures tipped the first cluster over for good, and we had no profile. No smaller network has that jury's load.
Do a window of proofs and quicker ticks at jurors mend it on the same 168 cores? Does it happen at all with room, on 288? And where does the CPU go meanwhile?

**Third cluster: three networks of 1,000, on 21 machines each.** Both of the second's networks were tipped over by the roster changes, and their heads then came too late for any listing.
Does it mend that if a peer shortens its ticks while heads are late, and paces its visits? One network has neither, to tell those from the other changes of the day.

**Fourth cluster: networks of 21, 21 and 36 machines.** Shorter ticks gained nothing. Visits to those who had left were still unpaced, and two costs lay outside every budget.
With those mended, does a network with room get through both roster changes, and does a full one come back? In one of the two full ones, jurors also keep their short ticks.

**Fifth cluster: networks of 21 and 36 machines.** The hand-over was now paced, and the full networks still listed nothing. Jurors held up to 6,800 proofs, since 48 committees each had a window of 256.
Does a window for the whole jury, which retries must keep to as well, let them work a backlog off?

**Sixth cluster: 99 machines, and one for the checker.** 1,000 nodes with stamps kept about 92 cores at work, besides what other tenants took, and a larger network costs about a third more for each node.
So 800 cores should hold 3,600 at three fifths busy, and 10,000 would only show overload. Do 3,600 keep every promise, in calm and when five machines lose power? What does an ordinary node cost there, beside one among 1,000 on the same machines?
Do 3,000 with the settings of `init`, which collapsed before their jurors had less to verify, now hold?

**Seventh cluster: four networks of 1,000.** What does the finished node do under `failures`, on 21 machines and on 36? Those are the figures to publish.
The third cluster's shorter ticks spared jurors, and over half of the nodes were jurors by then. Do full machines come back if nobody is spared, with and without the smaller window of proofs?

**Added to it: 63 machines.** Even 36 fill up when the roster changes, so no run has yet shown what the faults cost nodes that have the CPU they ask for, as a relay's own machine would give.
Does the finished node then get through `failures`? Three machines fail for each one of the 21, so that the same shares of the peers do.

## Every run

[The summaries](streams-across-machines.jsonl) have the rest of those that were judged. None of them broke `not_listed`, `once` or `epoch`. Times are p99, and an item that was never listed counts as the rest of the run.

| commit | run | cores | busy in calm (%) | score | flag | `listed` | `count` | `saved` | `stale` | unlisted at the end |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `255bbc7b` | 1,000, `init` | 168 | 71 | 5.0 | 13.6 | 0 | 0 | 0 | 7 | 0 |
| `255bbc7b` | 1,000, stamps | 168 | 75 | 5.4 | 13.7 | 0 | 0 | 0 | 3 | 0 |
| `255bbc7b` | `failures` | 168 | 72 | 176 | 176 | 20,178 | 0 | 33 | 767 | 15,355 |
| `9f701fdb` | 3,600, stamps | 792 | 62 | 4.0 | 13.2 | 0 | 0 | 0 | 2 | 0 |
| `9f701fdb` | the same, and five machines lose power | 792 | 62 | 5.8 | 15.7 | 0 | 0 | 0 | 8 | 0 |
| `9f701fdb` | 3,000, `init` | 792 | 83 | 78 | 81 | 10,221 | 0 | 0 | 1,998 | 4,480 |
| `95713231` | `failures` | 168 | 72 | 175 | 175 | 20,609 | 675 | 25 | 734 | 15,147 |
| `95713231` | `failures` | 288 | 58 | 141 | 143 | 21,035 | 0 | 6 | 767 | 9,192 |
| `95713231` | `failures` | 504 | 38 | 68 | 75 | 6,954 | 55 | 0 | 733 | 727 |

The violations of `saved` were audits whose every tally lacked the report. We read the histories of all four runs of `failures`: each such tally said that it was stale.

The other twelve runs of `failures` were stopped after 300 to 380 s, and not judged. We read their nodes' counters every 10 s. All had [the window of proofs](a-window-of-proofs.md), which the first run lacked. The cut heals at 123 s, the versions begin at 180 and 220 s, and the mail ends at 260 s.

| cluster | what it had | cores | busy in calm (%) | most nodes were stale at |
|---|---|--:|--:|---|
| 2 | a peer always counts as coping while its ticks are under 150 ms late | 168 | 52 | 120 s and on, but for two looks |
| 2 | the same | 288 | 36 | 210 s and on, but for one look |
| 3 | nothing more | 168 | 58 | 110 s and on |
| 3 | newcomers wait to visit; ticks of 250 ms while heads are late, but not at jurors | 168 | 63 | 120 s and on |
| 3 | the same with 225 ms, and provers rest while they have no head | 168 | 55 | 120 s and on |
| 4 | paced visits, the rest after a vain search, and reading only chosen holders | 168 | 65 | 80 s, and 110 s and on |
| 4 | the same, and jurors keep short ticks unless starved | 168 | 78 | 80 s and on |
| 4 | as the first | 288 | 50 | 140, 170 and 180 s, and 210 s and on |
| 5 | paced visits, the rest, and one window of proofs for all committees | 168 | 62 | 110 s and on |
| 5 | the same | 288 | 42 | 250 s and on |
| 7 | ticks of 225 ms at all peers while they have no head | 168 | 68 | 100 s and on |
| 7 | the same, and one window | 168 | 70 | 100 s and on |

**The outages were longer than planned.** A machine that came back first made its trace again, which took 20 s. The script no longer does, and the plan says 30 s, as the first run had. In the second cluster all losses of power came 6 to 9 s late, and in the others up to 6 s early or late.
On 36 machines they hit fewer peers than on 21. The rehearsal, with 36 nodes on cores that other work had filled, also broke `listed` after its roster changes.

## What we mended

**Visits undid the pace of a hand-over.** A peer visits former members once it has dealt its own window. A newcomer has none, so it began at once, fetched all that its committee was to have, and served that to its mates. Members who had left were followed at once by all their old neighbours.
Fifty of either reach most of the committees. Newcomers took up to 880 kB/s of reports, and leavers sent up to 4 MB/s.

A newcomer now waits two epochs. A full machine visits nobody, unless a sixth of that member's committee has left: with fewer, each receipt has an honest signer who stays. Against the third cluster's plain run, the median node on full machines received 53 kB/s of reports at 200 s where it had 86, and 43 at 250 s where it had 100.
The cost is that a full network inherits later, so its tallies depend on former committees for longer. And if a leaver stops at once, its last unsaved reports have less time to be fetched.

**A member that lacked one summary read all later ones again for each poll.** After a stall every node polls. Serving polls took 1.7 to 2.5% of a core in three profiles, which was a sixth of the node, and outside every budget. It now rests for 50 ms for each summary that it read in vain.
The search then no longer showed in the profiles. Serving newcomers still takes 1.3%.

## Why full machines do not come back

With no mail at all the machines stayed 91 to 97% busy, for the 130 to 190 s that we watched. An ordinary node took 8 to 12% of a core, which was all that it could get. A quarter went on streams, a fifth on proving, and up to a quarter on the collector.

- A starved peer cuts its budgets only until a tick takes a third of a second. Round trips were then 600 to 900 ms.
- Among 1,000 a head passes through about ten peers in turn. Heads were 5 to 8 s old, and a juror votes for no entry without one that is under 4.5 s old. Where all are neighbours a head takes three steps, which may be why no simulation has shown this.
- Each epoch's jury and stand-by, of up to two versions, fetch and verify the backlog and retire with it. 300 to 550 of the 767 honest nodes were jurors at once.
- The window of proofs is 256 for each keeper, so 48 committees can send a jury 6,000. Jurors held that many.

We expected that mending the heads or the window would end it. **Neither did, nor both.** With both, ticks were 22 ms late and heads 2 to 5 s old, and budgets were a tenth. The machines were still 95% busy, and still listed nothing. So most of the work is outside the budgets, or something else stops the ballots. We did not find which.

| tried | result |
|---|---|
| [Shorter ticks while heads are late, and one window for all committees](trials/shorter-ticks-and-one-flight.patch) | As above. The best run on 288 cores had the window, but also the quietest machines. Jurors on 168 still held 6,000 proofs, so the window may not have bound them |
| Provers rest while they have no head | No change: heads came often enough to wake them |
| Jurors keep short ticks unless starved | They ticked 7 to 11 times a second where they had 4 or 5, and listed no more. That run had the worst machines |
| [A prover reads only the holders that a juror chose](trials/chosen-holders.patch) | Answering requests took 1.1% of a core, where it had taken 1.4 |
| Reproducing it in the simulator, with 80 peers on two slow cores | Neither run had ended after 13 minutes and 8 GB, so we stopped them. All of these trials were therefore made on rented machines |

We would next count why ballots sink, stop the stand-by and an old version's juries while all machines are full, and cache which relay a former member's id stands for, which took up to 7% of a node. With five-minute epochs a jury has fifteen times as long, and may well get through. That was not run.

## With room

On 504 cores the network was current at every look through both losses of power and the cut, but for the site that was cut off. Items of that time were scored in 2.2 s at the median and 21 s at p99. Those that waited were flagged 11 s after the heal at the median, and 19 s at p99.
Every violation that the checker printed came with or after the first roster change.

A hand-over moves the window in two epochs. Here that was nine to eleven epochs of mail, and with the defaults it would be twelve. An ordinary node went from 6% of a core to between 23 and 27, and was still there at 350 s. From about 250 s to 300 s nearly all were stale, and then they were current again.
18 of the 20 late items that the checker printed were held by the largest relay, which takes 390 items a second and refused mail from 220 s to 300 s.

An ordinary node also took 14 to 18% between the heal and the first version, while 50 newcomers fetched past listings. We did not trace all of that.

## Larger networks

| from 10 to 60 s | 1,000, stamps, on 27 of the same machines | 3,600, stamps | 3,000, `init` |
|---|--:|--:|--:|
| an ordinary node (%) | 4.8 | 6.7 | 13.5 |
| its frames received a second | 199 | 266 | 231 |
| a juror (%) | 9 to 11 | 12 to 15 | 29 to 47 |
| the median machine busy (%) | 52 | 62 | 84 |

The run of 1,000 was stopped when its mail ended, and not judged. The ratio is 1.40, where [the shapes](large-shapes.md) had foretold 1.36 at 10,000. The aim was 1.5 at 10,000, so that is now in doubt.
10,000 would need about 2,200 such cores at this load, and were not run. Nor were 40,000.

With claims, an ordinary node took 9.9% in the first 10 s, before anything was late. The busiest node took 85% of a core in the next ten, and jurors dropped 716,000 recounts unverified. Checking fewer draws has not been enough. We took no profile.

## The slice

These are 400,000 peers with stamps, in three sites, with juries of 40. We had two cores and 20 GB, mostly for two runs at a time. A simulated second took 11 to 32 s, so two epochs of five minutes would take two hours or more.

| workload | epoch (s) | result |
|---|--:|---|
| `siege` | 30 | passed 10 GB after 60 s of 85, and was stopped |
| `failures` | 30 | the same, after 40 s or more |
| `junk`, `junk-aimed` | 30 | each passed 10 GB within 20 s |
| `junk`, with one home | 30 | passed 19 GB after 50 s of 60, and 25 minutes |
| `siege` | 20 | ended, with seven violations of promise 3 |
| `siege`, with the audit mended | 20 | the same figures, and no violation: all 2,465 saved reports were in their tallies. It took 8.7 GB |
| `failures` | 20 | stopped once to free the cores, and then passed 10 GB before its end |

Those violations were the audit's. It asked for the tally of the present epoch, and wanted reports that had expired by then. No slice had yet lasted into a third epoch. It now asks about the last epoch in which none of an item's reports has expired.
