# What a soak found in the plane of streams

The soak had never run at length on this plane. No seed drew a window or the default trust either, so it had never run the network that `init` founds.
Drawing those would have changed the seeds that tests name. So they became a flag, `--init`. Every fault that we mended was found with both that and `--rosters`.

| commit | flags | seeds from | finished | cut short | failed |
|---|---|--:|--:|--:|---|
| `255bbc7b` |  | 9000001, 9010001 | 467 | 0 | 9000018, 9010093 |
| `255bbc7b` | `--init` | 9100001 | 366 | 0 | 9100051, 9100077, 9100337 |
| `561dedb8` | `--init` | 9101001 | 299 | 0 |  |
| `561dedb8` | `--init --rosters` | 9200001 | 128 | 2 | 9200008, 9200051, 9200112, 9200118, 9200131 |
| `a7b68a3d` | `--init` | 9102001 | 116 | 2 |  |
| `a7b68a3d` | `--init --rosters` | 9201001 | 196 | 11 | 9201137, 9201195, 9201207 |
| `a7b68a3d` | `--rosters` | 9300001 | 56 | 2 |  |
| `5f8da470` | `--init --rosters` | 9202001 | 216 | 7 |  |
| `a2b91dbf` | `--init` | 9400001 | 29 | 0 |  |
| `a2b91dbf` | `--init --rosters` | 9204001, 9206001 | 270 | 14 | 9204067, 9204137, 9206081 |
| `eebd9063` | `--init --rosters` | 9208001, 9210001 | 139 | 5 | 9208060 |
| `95713231` |  | 9530001 | 561 | 4 |  |
| `95713231` | `--init` | 9520001 | 448 | 11 | 9520263, 9520461 |
| `95713231` | `--init --rosters` | 9500001, 9505001, 9510001 | 489 | 35 |  |
| all | | | 3,780 | 93 | 19 |

From `a7b68a3d` on, a seed was cut short after 75 s of processor time, since a few take ten minutes and 8 GB. The one that we looked at was a flood that stays in the window. So the heaviest seeds are not judged, and a hang would look the same.
`95713231` has the final core. Seeds that were running when a batch was stopped are not counted.

At about `561dedb8` we also ran new seeds of three randomised tests, and none failed: 400 storms of the plane, 200 long outages, and 140 storms of rosters.

## The failures

| seeds | what happened | cause | now |
|---|---|---|---|
| 9200008 | a peer panicked | [a sweep kept offsets](#a-sweep-kept-offsets) | mended |
| 9200112, 9200118 | a wiped peer's list was not stale, and lacked an entry for 3.4 s, or had too low a count for 0.1 s | [the rest of Y110](#a-wiped-peer-lacked-an-entry) | mended |
| 9206081 | an item was certified 22 s after its third holder had it, and not listed in time | [a fast clock began a version early](#a-fast-clock-began-a-version-early) | mended, but for a start with such a clock: S282 |
| 9204067 | a peer that was cut off was not stale for 0.5 s, in answers about its reports | its neighbours changed with the version, and it had heard half of the new ones until 3 s before. Its list stayed stale, and it denied nothing | **open:** S280 |
| 9000018, 9208060, 9520461 | a listing was not unbroken for an epoch | peers with slow clocks doubted for up to 0.4 s as an epoch turned. The next epoch's heads did not count yet, and epochs of 10 s have a lease of only 5 s. A scene with epochs of 11, 20 or 61 s did not show it | **open:** S281 |
| 9010093 | the same | six peers with a thirtieth of a core doubted for 2.5 s, while liars attacked and the roster changed. We did not trace why their head was late | **open,** and like P22. The seed passes at `a2b91dbf` |
| 9204137 | a peer was stale for 5.1 s of a minute | counting was behind, under a flood, on a twentieth of a core and a line of 2 Mbit/s | **open,** and like P22 |
| 9100077, 9520263 | all were stale for 39 s or more | exactly a majority, 7 of 13 and 12 of 23, were silent liars, had restarted or had a wrong clock | the limit U19 |
| 9100051, 9100337 | a list had a lower count than another had shown | the checker. The roster had grown, so 16 was popular under the old bar, and 17 only reported under the new | it now knows an entry's status |
| 9200051, 9200131, 9201137, 9201195, 9201207 | an estimate was over the checker's bound | the checker. It capped that by the roster's size at the delivery, but within a window a larger roster counts the reports again | it now allows for that |

### A sweep kept offsets

A prover's sweep noted where each crowded item's last report lay, and read those over many ticks. A repair or a release rewrites a shelf, and moves them all. A start does both at once if the disk is damaged.
The sweep then read a note as a report, and panicked. Or it read no record at all, passed over the item, and took a sound shelf for a damaged one. In `TestASweepOutlastsARewrite`, 150 of 200 items went unlisted.

It now keeps the index's keys. We also thought of beginning the sweep anew after each rewrite, but a release rewrites a whole window's shelves in turn.
The walk that signs claims anew kept an offset too. We found that by reading, and it now begins a rewritten shelf again. No test plays that case through.

### A wiped peer lacked an entry

[Y110's fix](bugs/a-caught-up-list-lacks-a-recounted-entry.md) lists an unchecked update on the word of a trusted head. A closing head is not trusted, and nor is one that a later version has superseded. An update that only those led to was listed only after the peer had caught up.
The list had the item's later entry by then, so a lookup said `certified` or gave a count, and never a denial.

A peer that catches up now checks an earlier version's updates at once, unless a trusted head vouches for them. That costs more pairings in the three epochs after a change. We did not measure it.
Three scenes that we wrote by hand did not show the fault, since a firm head named the update too. So its test is the two seeds.

### A fast clock began a version early

A version's handover is signed ahead of time, and the version is in force once the clock is in its first epoch. A peer never goes back. So one whose clock had been a day ahead for 15 s counted alone under the next version, and its reports waited until the others came.

A peer whose neighbours show its clock to be ahead now goes by theirs for this. One that starts with such a clock has no neighbours to compare with yet, and still begins the version. To wait for them would delay every start, so that stays open as S282.

### S280

A peer could demand fresh heartbeats when its neighbours change while it is cut off. That is one more special case in what every timeout rests on, and we left it untried.

## Fuzzing

Four targets are new. `FuzzHandOver` sends any message during a hand-over, which is the only time at which a Recall is acted on. `FuzzShelves` starts a plane on any statement, summary, note and marks. `FuzzIndex` gives a sound shelf any index, and `FuzzFolder` gives the importer whole logs with a window and two versions.

All 55 targets ran for 40 s each at `738dd593`, with 14 million inputs in all. The three that play a whole network got only 1,700 to 5,400. Thirteen, of the core, the log, the importer and mailboxes, ran for 150 s more at `31f67520`, with 7.7 million. Each round found two things:

| target | what it found | now |
|---|---|---|
| `shelf.FuzzRecords` | A label named a serial number beyond 63 bits. Later files got names that a start passed over, so their reports were lost. It takes a record with a good checksum, which damage does not make | such a number is ignored |
| `importer.FuzzRecord` | The shelves refused a renewal within a renewal, so a node with one in its old log would not start. No release took such a report for true | it is left out |
| `mailbox.FuzzSplit`, twice | A file in UTF-16 gave more bytes than it had, and a gzip header with nothing after it was refused | the target was wrong. Of packed files it now asks only that they cause no panic |

## U39: the test of roster changes

All runs had 16 founders and four cores.

| load | passed |
|---|--:|
| one copy, beside three simulations | 5 of 6 |
| four copies at once, and nothing else | 8 of 8 |
| four copies, beside three simulations | 4 of 8 |
| the same at `561dedb8`, with debugging prints, while we also compiled and replayed seeds | 0 of 16 |

The one failure of a single copy came while four fuzzers were compiled and run on its cores too. An epoch began 2.1 s late at five nodes, where the test allows 2 s.
A node begins an epoch with that epoch's first update. On starved cores a round trip took 0.4 to 0.65 s, and a first pulse 0.8 to 1.2 s to be certified.

Most complaints were of tallies with no count, around the start of a version. A tally that is open then is asked anew, and keeps its deadline. We took that for the cause, and tried a fresh deadline.
It passed 8 of 8 with four copies, and 5 of 8 beside the simulations, which is no gain. It would also break the documented 3 s, so we dropped it. The rest were receipts and epochs that came late.

No run had a wrong answer. The test wants answers in time, which starved nodes do not give, so we left it as it is. CI gives it cores of its own.

## U38: the outside check

Seed 90211 ran once at `5f8da470`, on four cores. It broke `listed` and `count` in 7 of 1,557 cases, and `saves` in 3 of 982. Nothing was lost or wrongly denied. The nodes and the clients used 76 to 89% of the cores at the time.

- **`listed` and `count`.** A fifth of the nodes woke from a pause of 25 s, and 0.2 s later a third were cut off for 10 s. Half of the nodes showed the four items within 9 s. But too few witnesses were sound for some seconds, and the healed nodes took 3 to 7 s to be current. The check counts a stale list as an empty one, so 95% were never reached in time.
- **`saves`.** A whole committee was paused. Even with no load, a scene of 70 peers took 7 to 11 s to save a quarter of its reports then, since a holder waits out several tries before it asks another committee. The check allows 15 s, and busy nodes stretch those waits.

Both are lost time, and both stay open.
