# Lateness at the jury must make no more work

## The problem

Among 1,000 real peers on machines that were 84% busy, recounts failed first, and then everything did. A juror received 174 kB/s of recounts, and 503 counts were late.

## What we found

| cause | now |
|---|---|
| A pressed lead proposed recounts once in 6 to 8 s, 512 at most. 1,000 peers make about 120 a second | Their beat does not grow. One ballot at a time paces them |
| A pressed voter verified no recount until it was proposed, so its queue filled, and dropped what the next proposal would name | It verifies them with what first proofs leave |
| When a ballot of recounts sank, the lead dropped its cases, and the next was longer | They have two tries, and the next has 64 entries, doubling |
| Every retry, and each of the twin's proofs, went whole, and retries to the whole jury | They are offers, and the second try stays narrow |
| Starved members sent no shares. One member then had a proof, and every voter fetched it from the lead | They share. Four seats of each committee ask the proposer before the rest |
| One late answer made a mate distrusted for 10 s | It ends the distrust |
| The whole jury's majority comes before the narrow part's quorum, so a busy jury seldom narrowed | Late votes count toward that |
| A lying lead kept the lead with any 64 listings | It takes a quarter of what waits, or 256 |
| Each entry of each waiting proposal was hashed twice a tick: 0.68% of a core under `siege` | A tick looks at one |

A rule that limited votes for repeated entries is gone. Pulses and other ranks have allowances that do as much, and a lying lead could already have as many votes with items of its own.

## Measured

Each figure is one run. We did not run the rows above apart, but for the shares: stale answers in `TestAFullMachineStaysCurrent` went from 0.074 to 0.029, on a trial of the new pace.

On the same cluster and trace, `9703fb2c` kept every promise. It has other changes too, [the pace](strain.md) among them.

| 1,000 real peers, three sites | a juror's CPU over an ordinary peer's | the mean peer's kB/s of proofs, recounts | flag p99 (s) |
|---|--:|--:|--:|
| `e5818cad`, last epoch, with mail held back | 3.6% | 22, 70 | 68 |
| `9703fb2c` | 3.1% | 7, 17 | 3.6 |

The roofline is about 2%: a juror checks 1,900 signatures a second, at 10 µs each.

To try things we simulated `siege` among 252 peers, with a jury of 210 and a narrow part of 105, and without the flood and the items of under four holders. At `--rate 55` that is the listings of 1,000 peers.
There the first commit took proofs from 35 to 29 kB/s, recounts from 68 to 54, and the p99 from 1.51 to 1.30 s. These are at `--rate 18`, with `--sites`:

| by itself | kB/s saved | |
|---|--:|---|
| A first recount waits while holders still come, so members prove one count | 2.3 of 21.3 | kept |
| A voter announces a recount only once it is proposed, or offered again | 2.2 of 19.5 | kept |
| A voter leaves its own copy a round trip before it fetches one, unless that is proposed | 1.8 of 11.8 | kept |
| The lead leaves each recount a second to reach the voters (`e17cc44f`) | 0 | removed |

**With epochs of five minutes the cluster still fell behind, and stayed so.** Voters dropped a recount once it was overdue. They could then serve it to no mate, and requested it again at each offer.
Now they keep it, the lead may have four full ballots open, and later ranks leave a long one more time. In `TestAJuryWorksOffABacklogOfRecounts`, those three together took the backlog's end from 32 s to 4, and what a voter is sent from 3,792 recounts to 1,225.
Slowing a seventh of the simulated peers did not show the fault.

**On a full machine, ballots waited for proofs, and not for votes.** Among 170 real peers on five cores, a pulse often took under a second, and listings 2.6 s. After a second, most voters still lacked a few proofs.
Now they ask two more mates in each round trip, and the proposer sooner. Liars, whose ballots were quicker, also took the lead, so that now takes the oldest listings.
With those, in one run on a shared machine, ballots took 1.9 s, and 83 items were late where 274 had been. Later ranks then got as long again as the lead's last ballot took, which we did not measure.
**The first ballots of a new jury still take 5 s there,** and the stand-by is sometimes called.

**When a seventh of the honest peers died,** ballots took 2.05 s for three seconds, in the simulator. A lead that sees its voters' links close now asks the whole jury at once, and they take 0.85 s.

**After a site had been cut off for 15 s,** the cluster did not recover while mail flowed. Both the whole jury and the stand-by were at work, mostly on recounts.
So a juror that is stuck and pressed now leaves recounts, and pressed members send the stand-by none. What is sent again after a stall is only offered.
**These are reasoned, and not shown:** 252 simulated peers, with no stand-by, recovered in 8 s with or without them.
Leaving a backlog's ballot up to 3 s more (`ebc9e20c`) was removed. In its one run, updates took 40 kB/s and not 28, and peers were stale for some seconds.

## What did not make listings faster

The median was 1.36 s in that setting, and the p99 moved between 2.0 and 2.7 s whatever we changed. A ballot takes 0.35 s, and the beat 0.2 on average.

| | median (s) | cost |
|---|--:|---|
| Fetch at once | 1.33 | the 1.8 kB/s above |
| Tell six mates in a tick, and not three | 1.34 | a tenth more frames |
| Never narrow | 1.32 | half as many signatures again |
| Propose only what has waited a round trip | 1.41 | a quarter more ballots |

## Wrong guesses

- **That round trips grow whenever a jury is late.** On thin lines they do not, and ten ranks proposed the same entries. Shares filled those lines too. `TestThinLinesRecoverFromASplit` failed from `e17cc44f` until a pressed juror took a round trip to be 400 ms at least.
- **That voters let later ranks repeat the lead.** Having them wait longer changed nothing: 5.0 updates a second either way.
- **That a juror is stuck too soon.** Giving it six more round trips changed nothing on a full machine: 0.48 of the answers were stale with it and without.

## Not built

The gains are arithmetic.

| | why not |
|---|---|
| Jurors keep each item's holders, and are sent only new ones | Only a seventh of a recount's reports had been in an earlier recount, and waiting for a campaign to settle saves most of those |
| Only some seats prove | Their jurors' mates would fetch the same bytes, a round trip later |
| Batches of 2,048 signatures | One takes 8.3 µs there, 9.2 among 512 and 12.9 among 32. Recounts gather for 200 ms, which makes about 250 |
| One ballot for listings, recounts and the pulse | Recounts' ballots take twice as long, and a stuck juror must refuse a pulse. Checked with a listing, the two cost about 0.04% of a core |
| Carriers take proofs on trust | Among 400,000 peers, liars could then have a juror check a false proof from each of thousands of committees |

**Claims are not mended here.** Under `siege --scheme claim` the liars' claims are true, and 16 times the honest mail. Among 24 peers a node took 13%, of which its juror had 2.3 and its prover 4.4.
Verifying only the reports that a proof names gained nothing there, where junk has four holders.
