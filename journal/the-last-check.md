# The promises, checked from outside with liars

## The problem

[The check after the switch](promise-check-after-the-switch.md) had no liars and at most 36 nodes, and most of the older checks' scenes had never met the new counting plane.
A model that had written none of the product listed the promises again, wrote [the liar check](../contrib/liar-check/README.md) from that list, and ran it and the older checks. Each run was made once, and all are here.

The nodes' folders were in memory, so a sync cost nothing. Until the last runs the machine's other cores were full, and its host at times took 29% of their time. Some runs shared their cores with each other. **That can explain a late or stale answer, or a refusal, but no wrong answer.**

## What is promised

[The promise check's list](../contrib/promise-check/promises.md) has every promise, with its check. These are the ones that a relay's client can see in a network with the settings of `init`, and the liar check's rule for each.

| promise | made in | rule |
|---|---|---|
| An item with enough holders is listed by 95% within two epochs, with 75% of its count | the brief; promise 1 | `listed_in_time`, `count_is_not_low` |
| No count is above those who have or claim the item. Liars make nothing `popular`, now or in memory | the brief; promises 1 and 2 | `count_is_not_high` |
| A saved report survives, and counts once | the brief; promise 3 | `tally_has_the_saved`, `tally_counts_once` |
| Every answer has an epoch, which never goes back | the brief; promise 4 | `epochs_go_forward` |
| A node that is cut off says `stale`. Any other seldom does | the brief; promise 4 | `cut_off_is_stale`, `seldom_stale` |
| What any node has shown, none denies | promise 5 | `shown_is_not_denied` |
| Mail within the quota is taken | the API | `mail_is_taken` |
| Confirmed mail is in the end listed or remembered everywhere, and tallied, through wipes, restores, roster changes and the upgrade | promises 5 and 6; the window | `nothing_is_lost` |
| No node ends by itself | promise 6 | `nobody_dies` |

## What it found

| fault | found by | since |
|---|---|---|
| **Saved claims stopped counting.** A member lost its disk, and later changed its key. Its claims from before the loss stayed in tallies, but a further copy of 46 campaigns listed nothing | the window check, `rosters departures` | Open, as U261 |
| **Expired listings came back,** after all disks had been restored from backups, a third at a time. One had a count of 4 for 16 holders | the promise check, `rolling` | Open, as U260 |
| Nodes refused ordinary mail after outages of a few seconds, with no overload | five scenes of the promise check, and the outside and liar checks | Narrowed, with U230, but not gone |
| A member that was wiped as a version began took 23 to 40 s to be ready, while a third lied | the promise check, `slow_liars` | Open, as U270 |
| An item stayed `popular` for an epoch longer than a new policy allows; and liars kept an item's tally stale | the last runs | Open, as U272 and U271 |
| The page on signing offline left out a step, so that its commands failed | the liar check's founding | Mended |

## The last runs

These ran on the frozen code, 1ac453cb, side by side on 25 cores. One later change, to the import of an earlier release's log, was not checked from outside.
**No shown listing was denied, no count was too high, no epoch went back, and no current tally lacked a saved report.** Promises of time still break, and one status was wrong.

The liar check has a third lying. Its shares are of the whole run, faults included. The last is of the listings that fell due, and that an outage excused.

| seed | nodes, epoch, cores | acts | result | lookups with no verdict (%) | tallies | posts refused or unanswered | excused |
|---|---|---|---|--:|--:|--:|--:|
| 453 | 68, 30 s, 11 | `attacks small_faults` | Kept | 1.4 | 9.9 | 1.3 | 3.0 |
| 454 | 36, 10 s, 4 | `attacks blackout small_faults blackout` | Kept | 7.3 | 26 | 8.7 | 16 |
| 452 | 36, 10 s, 5 | `attacks upgrade small_faults`, from 546f15f5 | **Failed.** 33 of 798 listings or counts were late, just after the upgrade and at the next version. Some nodes were stale for up to 7 s. 17 last tallies were stale (U271) | 21 | 14 | 7.9 | 20 |
| 451 | 48, 10 s, 6 | `attacks small_faults rosters large_faults` | **Failed,** as told below | 25 | 69 | 7.9 | 25 |

In the run with seed 451, counting fell behind through both roster changes, and 187 listings or counts were late. Then 20 of the 33 honest members were restored or wiped within 17 s, and 146 more were late. One answer then had a count of 4 for 7 holders.
Nodes refused most mail for 40 s. **All tallies were still stale when the run ended,** which looks like J221, and the wiped nodes still said `memory_unread`. Of those 714 stale tallies, 707 had every holder, and seven had none. With no current tally at the end, two rules had no place for their planted fault.

The 17 stale tallies of seed 452 were all of items that liars claimed, in a committee of which they were a third. Only five of its eight honest members signed. That is U271.
Withholding alone does not bring it about among 36 simulated planes. A third of each committee dropped every question, answer and Level, in three arrangements of their seats, and none of 144 tallies was stale. Those liars did not claim the item.

| check | seed | result |
|---|---|---|
| the promise check, all 79 scenes | 403 | **Failed** in eight scenes, below. Every rule caught its planted lie, and `slow_liars` finished |
| the outside check | 433 | **Failed:** one node refused 6 of 23,343 posts, and twice a burst within its rate. No wrong answer |
| the window check, `outages disks` | 443 | Kept. 25% of the lookups and 12% of the tallies had no verdict, and 1.8% of the posts were refused |
| the script of random faults | 422 | Kept. 8% of the lookups had no verdict. It does not judge deadlines, and noted 581 of 1,315 due counts or statuses, probably since three members joined and it knows only the first bar |

| scene of the promise check | what broke |
|---|---|
| `trust_ends` | **A wrong status (U272).** The version that ends the trust in claims had begun at 30.4 s. Five items that were already `popular` got a fifth holder at 32 s, and at 41.8 s an entry of the new epoch that was `popular` too. A third had been wiped at 36 s. Probably the old jury listed them, but that was not traced |
| `overload` | 2,638 of 6,833 posts were refused, all nodes were stale for 25 s too long, and campaigns were never listed. It has no window (U230, P12) |
| `held_back`, `reported`, `late_mail`, `long_faults` | 608 of 3,509 posts were refused; and 5, 2 and 2. In `reported` two listings and two counts were late, and one step to `popular` |
| `two_faced` | After the cut healed, all nodes were stale for 9 s too long, and twelve listings were late |
| `long_faults` | An item that had been listed with 6 holders was not listed again when a seventh came back from a long cut |
| `throttled` | The tempo was still 3 at rest |

## Runs on the way

### The liar check

The columns are as above.

| build, seed | nodes, epoch | acts | result | lookups with no verdict (%) | tallies | posts refused or unanswered | excused |
|---|---|---|---|--:|--:|--:|--:|
| 255bbc7b, 411 | 48, 10 s | `attacks small_faults` | Kept, until the check failed to draft a roster | 2.6 | 11 | 1.0 | 20 |
| 255bbc7b, 411 | 48, 10 s | `attacks small_faults rosters large_faults` | One node was stale for just over 5 s. 17 last tallies were stale, all of items that liars claimed. The last lookups were lost to a fault of the check | 10 | 22 | 8.8 | 25 |
| 255bbc7b, 412 | 36, 10 s | `attacks small_faults upgrade small_faults`, from 546f15f5 | 184 listings or counts were late, 34 posts were refused, and half of the last tallies were stale. One answer had a count of 4 for 15. The last lookups were lost as above | 23 | 56 | 7.3 | 21 |
| 255bbc7b, 412 | 36, 10 s | `attacks` | Kept. Liars were half of one committee, whose tallies were all stale | 0 | 20 | 0 | 0 |
| a7b68a3d, 413 | 36, 10 s | `attacks upgrade small_faults`, from 546f15f5 | 141 were late: in the doubt after the upgrade (N85), and at the next version, when the machine stalled. Two nodes refused 126 posts. 7 last tallies were stale | 27 | 26 | 11 | 24 |
| 5f8da470, 414 | 36, **5 minutes** | `attacks small_faults small_faults` | Kept | 0.6 | 0.6 | 1.2 | 4.3 |
| e815173a, 415 | 68, 30 s | `attacks small_faults` | Stopped before its last questions, to free the cores. The check blamed six tallies. The three that were read had the true claim of a liar that inflates | 1.7 | 15 | 1.4 | 0.8 |

In none was a shown listing denied, a count too high, or a saved report missing from a current tally.
In the second, most tallies were stale for two epochs after each version began. A restart of a third of the honest nodes then had all nodes refuse mail for 45 s, which the rules excuse since too many were out.

### The promise check

Both runs had all 79 scenes on ten cores, and judged over four million cases. Every rule caught its planted lie.

| | seed 401, at 255bbc7b | seed 402, at 73c1b70a, with the first mends of U230 |
|---|---|---|
| scenes that kept the documents' promises | 62 | 70 |
| a wrong answer | `rolling` (U260); `trust_ends`, below | `rolling` (U260) |
| posts refused | `starved` 4,975; `overload` 2,367; `held_back` 1,601; `one_way` 485; `late_mail` 29; `naps` 11; `slow_anyhow` 2 | `overload` 1,204; `held_back` 97 |
| late, stale or slow | `overload`, `slow_upgrade`, `slow_anyhow`, `anyhow`, `juries`, `dark_handover`, `rollback` | `claims`; `overload`, which has no window, and never listed some campaigns (P12) |
| not finished | `slow_liars` (U270) | `slow_liars` (U270); `clearings`, by a fault of the check |
| the check's own faults | `split_reseed`, `odd_minority`; `one_way` once, not traced | `long_faults`, `clearings_rollback`, `eclipse` |

A scratch copy of the check that waits longer then played `slow_liars` at 73c1b70a, and found every answer right. The check itself keeps its limit.
In `trust_ends`, the old version listed an item 0.2 s into the next one's first epoch, before it had handed over. So the item was `popular` by the old policy. The manual had the new policy begin with that epoch, and now says otherwise. The rule is unchanged.
By the brief's stricter wording, liars' claims were listed as ever (P8). In `two_faced` a tally also lacked a report whose honest signers were all cut off (P16).

### The other checks

| check | build, seed | result |
|---|---|---|
| the outside check | a7b68a3d, 431 | Failed: 105 of 24,534 posts refused, and 3 of 986 reports not saved in 15 s. No wrong answer |
| | 5f8da470, 432 | Failed: 142 of 23,555, and 7 of 979. No wrong answer |
| the window check, `files full` | 5f8da470, 441 | Kept |
| `rosters departures` | 5f8da470, 442 | **Failed,** by U261 |
| a script of random faults on seven nodes, with power cuts and full and hung disks | 255bbc7b, 421 | Kept. 9% of the lookups had no verdict, and 1.6% of the posts were refused |

## Where the checks were wrong

- The promise check's `receipts` and `doubts` each [allow one more case](ported-tests.md), which the manual already allowed. A model that had not written them read both changes.
- `doubts` still tells a held listing by when others show it. So it blames a node whose hold ends later than theirs, or outlasts the entry, as in `eclipse` and `clearings_rollback`. Those answers said that the node had the listing, and denied nothing. We did not widen the rule again.
- It stopped watching an item too soon in `long_faults`, and wiped a node that had yet to make its folder in `clearings`. Both are mended.
- The liar check first wanted an item listed at the very moment of its deadline, and so blamed the hold between `reported` and `popular`. It now wants it by the deadline, as promise 1 says. The first two runs were judged again.
- It also wanted a current tally from a committee of which half lie, took a remembered status for the present one, did not expect the true claims of liars that inflate, and asked on connections that a restart had closed.

## Changed tests that were read

| change | as strict? |
|---|---|
| The slice's twins prove only what cannot reach the home (fac3d716) | Stricter |
| The planted bug by which a stale peer falls back an epoch (7bc6afe8) | Yes. It is the same bug |
| The golden `reports.v1` (7bc6afe8) | Yes, since no release wrote that format. No test now reads a withdrawal that has no keys |
| The simulator dates a claim by when its call came (f540710b) | Yes. It does as the node does, or dates it a little later. The unit test does not cover the line by which the API notes that time |
| The short simulations run without the race detector | The assertions are the same. Outside the soak's test, a race between parallel subtests or a bad use of a pointer would no longer show |
| `FuzzSplit` for compressed files and archives | Weaker for those files, which now need only cause no crash. The old bound was false of them |
| The checker's rules for a popular entry, and for a roster that grows within the window; the slice's audit of a late item; `FuzzSplit` for UTF-16; the tests of reworded messages; those of a wiped former committee | Yes |

## What was not done

No run had over 70 nodes, a slow disk, or a large network's samples. The liar check verifies no signature.
