# The promises, checked from outside under streams

## The problem

The switch to [streams](streams.md) must lose nobody's data. A model that had written none of Tallyfold listed the promises from the brief and the documents, and checked them on real processes.
The earlier outside checks run the lab's networks, mostly with no window and no authorities. So it wrote [the window check](../contrib/window-check/README.md), which founds a network as operators do. Its `rules.py` is the list of what was judged.

All runs shared three cores, on a machine whose other 29 were full. Each was made once. **Starvation can explain a late listing, a stale answer or a refusal below, but no wrong answer.** Epochs were 10 s unless stated, and never the five minutes of `init`.

## The window check

There are seven nodes unless stated. The shares are of the whole run, faults included, and count lookups that met a listing's lease. The last column is the share of due lookups that an outage of over a third excused. All of those campaigns are judged again at the end.

| build | scene | result | lookups with no verdict (%) | tallies | posts refused | excused |
|---|---|---|--:|--:|--:|--:|
| 116c0ad5 | `outages` | kept | 27 | 12 | 2.1 | 19 |
| | `disks` | kept | 16 | 3.5 | 0.6 | 0 |
| | `files` | kept | 17 | 4.1 | 1.2 | 0 |
| | `full` | kept | 15 | 3.9 | 7.5 | 31 |
| | `rosters` | kept | 11 | 1.1 | 0.1 | 0 |
| | `departures` | kept, once the check allowed for a leaver's retired key, as the manual does. That was 20 campaigns | 8.7 | 0 | 1.1 | 0 |
| | `committee`, 36 nodes | **all 396 last tallies stale** | 12 | 37 | 0.2 | 0 |
| the same, old plane | `committee`, 36 nodes | kept; tallies back in 30 s | 12 | 6.7 | 0.3 | 0 |
| 116c0ad5 | `rolling_upgrade` from 958722a | kept, but for 3 denials by that release before the upgrade | 28 | 23 | 5.0 | 40 |
| | from 32c8f12 | kept, but for 1 such denial | 26 | 11 | 4.1 | 28 |
| | from 546f15f5 | kept | 29 | 10 | 11 | 28 |
| | `killed_upgrade` from 546f15f5; 84 kills | kept | 33 | 65 | 14 | 3.2 |
| | `outgrown_upgrade`, after 12 epochs; and after 24 of 8 s | kept, but see below | 16, 17 | 15, 12 | 0.6, 0.5 | 14, 9.3 |
| 5293f493 | `killed_upgrade` from 958722a, epochs of 30 s; 73 kills | kept | 14 | 8.5 | 3.9 | 37 |
| | `disks rosters killed_upgrade` from 32c8f12; 131 kills | kept | 30 | 35 | 1.9 | 2.0 |
| | `departures killed_upgrade` from 546f15f5; 95 kills | **104 campaigns not listed again** | 20 | 14 | 2.4 | 5.1 |
| 9bb11c31 | the same; 103 kills | kept | 20 | 8.8 | 2.4 | 5.0 |
| | `rolling_upgrade` from 546f15f5, 35 nodes | kept | 55 | 12 | 8.6 | 14 |
| 9da8cf08 | `outages disks` | kept | 25 | 11 | 1.3 | 12 |
| | `rosters full` | kept | 20 | 7.1 | 10 | 8.7 |

At most 5.5% of the confirmed copies were not owed, since their relay lost its disk before the client had seen them saved. The kills came ever later after each start, until an import had ended. So many fell before the import itself, and no point in it is sure to have been hit.

Nine more runs gave no verdict. Four had their authorities on one port, one restored a backup without a sync before a power cut, one misread a status, two asked for committees that `init` refuses, and one was stopped.

## What it found

| fault | old plane too? | since |
|---|---|---|
| Wiping one committee left every tally stale for the window, as each item has it among its choices | no | [mended](vouching.md). The first fix needed the committee back within 10 s, which no operator can do |
| After a `rekey` under 546f15f5 and an upgrade, that member's earlier claims listed nothing | yes (J111) | the importer makes them its own again |
| 546f15f5 shortens a window that the network has outgrown. The importer vouched for all of the chosen one | no | it vouches only for the shorter. This was read and not seen: that release keeps expired reports for 2,016 epochs while it has room, so the scene passes |
| After a burst, light mail is refused for 35 s, where two epochs are promised | 21 s | see below |
| A lone node with a mistake in `node.toml` said that it had no network. `ada` and `ADA` were two users. `--hosts 0.0.0.0/0` was taken in silence | | mended |

**The check was wrong too.** It first exited 0 on the run whose tallies were all stale. It now wants every last answer to be current.

## Overload

`contrib/overload-check`, with the settings of `init`, at 9bb11c31. The capacity was 649 deliveries a second.

| times that | accepted a second | popular campaigns | never listed, low or denied | stale at the deadline |
|--:|--:|--:|--:|--:|
| 2 | 805 | 5,585 | 0 | 0.8% |
| 5 | 909 | 4,678 | 0 | 13% |
| 20 | 830 | 4,774 | 0 | 41% |

**Two older stress scripts pass on neither plane.** All nodes share one core, and take stamps.

| script | old plane, 116c0ad5 | streams, 116c0ad5 | streams, 9da8cf08 |
|---|---|---|---|
| 24 nodes, split for 40 s | could not tell: it collapsed before the split | failed: all stale to the end, and nothing refused | could not tell: current 62 s after the heal, and all that was confirmed is listed. 11 counts were still low, and 65% of later campaigns were refused |
| `siege` among 36, with two outages: never listed | 239 | 308 | 350 |
| the same: late counts; stale; accepted a second | 9; 15%; 909 | 0; 53%; 719 | 53; 15%; 670 |

Those that were never listed include refused mail, and the run ends two epochs after the load. So it does not show whether confirmed mail was lost.

A power cut of all seven nodes, with epochs of 30 s, now costs tallies and readiness 2 s (S201). One run of random faults with joins, reseeds and real power cuts listed all 725 due campaigns, with whole tallies. It judges no deadline, and 216 of 1,235 counts were low at theirs.

## The promise check

| build, seed | scenes | by the documents |
|---|---|---|
| 5293f493, 301 | `torn`, `blackouts`, `bad_reads`, `late_mail`, `rollback`, `wiped_reseed`, `rollback_reseed`, `orphans`, `home_down`, `twin_down`, `slow_anyhow`, `backlog`, `claims`, `turnover`, `held_home`, `two_hops` | kept. Liars' claims were listed, which breaks the brief's wording as ever |
| | `slow_mail` | 151 tallies named a later version than their epoch's. That is the new design, and [the rule was changed](ported-tests.md#a-second-reading-of-the-changes-since-116c0ad5) |
| | `upgrade` | did not finish: the scene skipped a step of the changelog |
| 9da8cf08, 302 | `upgrade`, `slow_upgrade` | kept |
| | `held_back`, `overload`, on cores that two other runs shared | **broken:** still stale or refusing at the end, with due items unlisted. One lost report was the check's mistake. The run was then stopped |
| 0ed26824, 302 | `held_back` | **broken:** 3,383 refusals after the two epochs. The old plane had 31 |
| 0ed26824, 303 | `overload` | **broken:** 518 such refusals. Also 12 answers doubted items that were not shown within a lease, and were not stale as a whole. That was not traced |
| | `slow_liars`, `liars` | kept |

## What is left

No run showed lost data or a wrong answer that only streams have. Recovery from overload was slower than the old plane's (U230).

**The check was not repeated after the last fixes.** The pace, the floods' rations and the hand-over all changed after 0ed26824, and after 9da8cf08, where the window check last ran. The mended committee was run by its author, with `slow_committee`, and not by this reader.

Not run at all: 56 of the promise check's 79 scenes, `contrib/outside-check`, the overload check with the lab's settings, a return to an earlier release, and `sweep`.
