# A backlog of recounts

## The problem

Among 1,000 peers, a 15 s cut of one site left 2,751 counts late ([the run](three-sites.md)). A flood of claims on a full machine did the same among 24.
We guessed that a pressed lead's limit, the planned rate, never worked off a backlog. That was one cause of six.

## How we staged it

Earlier simulations had a tenth of the listings, and so no backlog. This one is `siege` among 96 peers at `--rate 130`, without its flood and its items of under four holders: 185 listings a second.
A quarter lie, the jury has 48 with a narrow part of 24, and twelve peers share a core of speed 0.55, with `--sites`. We cut 38 peers off for 15 s from an epoch's start, and logged each ballot.
It takes three minutes of a core, so it is no test. The rules have tests of their own, and the flood is `TestAFloodThatHoldsMailBackStopsNoRecount`.

## Where the time went

No recount was proposed until 17 to 22 s after the heal, of the 40 s that a count has.

| cause | now |
|---|---|
| Members made no recount while mail was held back. Liars' floods can make that last | A quarter of the planned rate still goes, as for mail, but no junk |
| They looked again only after 12 s | After 2 s at most |
| A proposer that was stuck forgot an offer, and the next came 14 s later | It requests it when it is free, as fast as it verifies |
| A retiring jury's backlog waited as long for its members' next tries | They offer it to the new jury when the old one stops |
| A pressed lead kept to the planned rate, and held each certificate 3 to 6 s for a beat that had no room for it | It keeps to that rate only while listings are late. It holds only short, quick ballots, and none in short epochs |
| If the lead lied, and listed but did not recount, the next rank waited 10 s | 4 s |

Each figure is one run, and we did not run the rows apart.

| late counts | the cut | a flood that fills the machine | the same on cores 30% slower |
|---|--:|--:|--:|
| `5c2b403c` | 93 | 1 | 24 |
| members never hold recounts | 0 | 0 | 25 |
| that, with the shorter waits for a lying lead and for the beat | | 0 | 3 |
| members hold each for half an epoch at most | 0 | | 14 |
| a quarter of the planned rate (`a3601b1e`) | 0 | 0 | 11 |

Never holding them, and holding each for half an epoch, both failed `TestFullMachinesRecoverFromACut`; they were not committed. The last column is beyond what those machines carry: listings take up to 17 s.
In all but one run of the cut, with or without the changes, 34 peers were still stale 10 s after the heal.

## Our first mend made things worse

On the cluster `a3601b1e` left 263 counts late, but **135 items were never listed**. Listings took 8 s at the median for a minute, the jurors' word held the pace at the planned mail, and held reports expired.
One machine lost 40% of its time to other tenants, so the runs are no exact pair. Two things were ours:

- Every limit on recounts depended on being pressed, and half of the machines had room. A narrow part needs nine in ten of its honest jurors, so a lead with room buried those that it then waited for.
- Members held recounts only at a pace *under* the planned mail. A peer with room never goes under it.

Both are read from the code and the samples: the simulation had equal machines, and showed neither. Now recounts give way to late listings at any juror, pressed or not (`0fd20297`).

That was not enough alone. Each row is one run among 1,000 peers. The last three had `9df35a08`, no slow disk, and a first ballot of 256 recounts, which we then took out. The last had the quickest machines.

| | late counts | never listed | flag p99 (s) |
|---|--:|--:|--:|
| `873f100e` | 2,751 | 0 | 24 |
| the first mend | 263 | 135 | 87 |
| recounts give way at any juror | 55 | 213 | 95 |
| instead, the jurors' word holds back no mail | 0 | 5,648 | 103 |
| both | 543 | 0 | 18 |

**So counts are still late after such a cut,** and what waited is listed 19 s after the heal, where 10 is the aim. All peers were stale once, for about 8 s.
In the simulation the next epoch's jury fetches and verifies the backlog of first proofs again, while the old one is still at work on it. We would look there next.

## Time to flag

These are among 126 simulated peers in three sites, with a narrow part of 63.

| change, by itself | before | after | |
|---|--:|--:|---|
| A new jury's first pulse, which jurors refuse until they have listed what the last jury left, no longer widens it | 8 wide ballots of 108 | at most 5 | kept; in `TestSlowMachinesPutNoMoreJurorsToWork` |
| Any proposer links to the whole jury when a ballot's last votes pause, and the rest fetch at once | slowest item 3.84 s, p99 2.47 | 3.49, 2.43 | the links kept |
| A long ballot's last votes are awaited no longer than a short one's | p99 3.31 s | 2.95 | kept |
| A voter asks the proposer at once for its last 4 KiB of proofs (`67383c4d`) | median 1.11 s | 1.05 | removed: no gain on full machines, and `TestFullLinesKeepPromiseOneThroughARestart` failed in both of its forms |

**A narrow part that is short of honest jurors still costs about 1.5 s, once in its epoch.** Liars vote for pulses, so only a listing shows it. Its votes must then be seen to stop, and the rest must fetch its proofs.

Two faults showed only in the logs, and we did not measure their mends. Ballots of recounts with hardly a vote went to the whole jury.
And once a proposal had sunk, each cheap listing that came got a proposal to itself, while hundreds of dearer ones waited: 25 updates in 4 s.

## Signatures

One certificate takes 0.80 ms on a quiet core: two Miller loops 0.40, the final exponentiation 0.29, the hash 0.06 and decoding 0.05.
Among 190 real peers a node made 2.8 checks a second, of which 2.5 were first listings. So only a longer beat would save much.

| | gain | |
|---|---|---|
| Ed25519 batches with secret weights of 64 bits, as batches of votes have, and not 128 | About 11% of a batch of 128, by two profiles. The benchmark's noise was greater | removed in `d65a60ad`, to keep the usual margin |
| Precomputed lines for the generator | 0.01 ms | not built |
| The same for the summed key | 0.14 ms, if a jury's signers were the same each time. The lead would have to wait for them | not built |
| A sum of keys for each committee | up to 0.3 ms for each head, by arithmetic | not built |
| Keeping a vote's hash for its certificate | 0.06 ms for each head | not built |
