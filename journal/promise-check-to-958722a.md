# What the promise check found, up to 958722a

The ids are those of [its list of promises](../contrib/promise-check/promises.md). `git show 958722a:docs/promise-list.md` has the result for each. Later runs have [their own entry](promise-check-of-protocol-6.md).

## Findings

The last column says whether run 11, of all scenes, still showed it. Run 16 showed the same four, and [one wrong answer](#runs); runs 17, 24, 31, 32, 34 and 35 the same four. "Beside" a run means in a trial of its own, with the same programs. P1 to P15 were found at 2365766; the [journal](README.md) has their fixes.

| id | finding | breaks | scene | in run 11 |
|---|---|---|---|---|
| P1 | A report that only liars signed is lost if its home's honest third is out for 3 s | the documents | `probe_gap` | no |
| P2 | With a home down, holders are saved at different fallbacks, and the item is never listed | the documents | `two_fallbacks` | no |
| P3 | A report saved at a fallback is never counted if its holder crashes | the brief | `orphans` | no |
| P4 | A majority signs 0 for a saved report, after a short pause | the documents | `blinks` | no |
| P5 | A wiped member signs 0 for a report that it gave a receipt for | the documents | `vouched` | no |
| P6 | Liars' receipts keep holders from the fallbacks | the documents | `held_home` | no |
| P7 | Nodes with old disks deny listed items, and are not stale | the brief | `rollback` | no |
| P8 | [Liars list what they like](bugs/claims-were-the-default.md) under `claim`, and under `stamp` what they mail to themselves | the brief | `claims`, `liars` | **yes** |
| P9 | A stalled jury leaves every node current | the brief | `stalled_jury` | no |
| P10 | A committee that liars hold gives any count | the brief | `held_home` | no |
| P11 | [A node says `not_popular`](bugs/a-node-denied-listings-as-it-woke.md) of new listings in the first seconds of a cut | the brief | `blinks`, and most with a cut | **yes** |
| P12 | [Campaigns in a burst](bugs/a-burst-was-accepted-and-never-listed.md) of 29 times the planned rate are late, or never listed | the brief | `overload` | **yes** |
| P13 | A slow node stays stale under a flood | the documents | `starved_flood` | no |
| P14 | A tally that hardly anyone answered is not stale | the documents | any with a cut | no |
| P15 | A wiped node that liars vouch for answers from a list with holes | the documents | `vouched` | no |
| P16 | [A tally lacks a report](bugs/a-tally-lacked-a-report-beyond-a-cut.md) that was saved at a fallback which is now beyond a cut, or down, and is not stale | the brief | `seesaw`, `halves`; `home_down`, when its seed picks a cut | **yes** |
| P17 | [A stalled jury](bugs/a-new-jury-gave-a-stall-a-fresh-start.md) that lists nothing shows after 19 to 23 s, and not 12 | the documents | `stalled_jury` | no |
| P18 | [A member whose clock is 7 s slow](bugs/members-signed-low-counts.md) signs counts below what its mates have saved | the brief | `clocks` | no |
| P19 | [A twin saves a report unasked](bugs/a-twin-saved-what-it-never-passed-home.md), and never passes it home. Items with enough saved holders go unlisted | the documents | `seesaw`, `orphans` | no |
| P20 | [One node that slept through an outage](bugs/old-disks-denied-listed-items.md) vouches for old disks, which then deny listed items | the documents | `sleeper` | no |
| P21 | [So does one empty disk](bugs/old-disks-denied-listed-items.md) among backups that have expired | the documents | `one_empty` | no; but its scene broke in run 16 |
| P22 | Under a flood, a node with a thirtieth of a core is stale for up to 42 s with no excuse, so listings miss 95%. It shows with half of the cores idle | the documents | `starved_flood` | no; in run 10, yes |
| P23 | [After an outage](bugs/a-home-from-backups-gave-a-low-tally.md), 11 of a home's 12 members come back with old disks and sign 0 for a saved report. The tally is not stale, though the twelfth has it | the documents | `rollback`, when its seed restores so many | no |
| S22 | [A leaver's saved reports](bugs/a-leavers-saved-reports-stopped-counting.md) of its last epoch stop counting | the documents | `last_mail` | no |
| S24, S25 | [A twin saves a report and never passes it home](bugs/a-twins-receipt-did-not-say-what-it-would-pass-home.md), after its holder was cut off, or once its members have lost their disks | the documents | none | no scene; fixed before it |
| P24 | As P23, in the last epoch in which the tally can be asked for: [the wait for the twelfth ended an epoch early](bugs/a-home-from-backups-gave-a-low-tally.md) | the documents | none | no scene; fixed before it |
| S26 | [A leaver's drawn claims](bugs/a-leavers-drawn-claim-met-no-newcomers.md) are not counted with a newcomer's | the documents | none | no scene; fixed before it |
| P26 | [A twin saves 3,000 reports](bugs/a-twin-pledged-more-than-it-passed-home.md) of one holder while their home is down, and has not passed them all home when their epoch closes | the documents | none | no scene; fixed before it |
| P27 | As P23, where the outage is in a roster version's last epoch: [the new home signs 0](bugs/a-home-from-backups-gave-a-low-tally.md) for the next, and the tally is not stale | the documents | `rollback_reseed`, which has not been seen to show it | no |
| A27 | [Both halves of a split](bugs/both-halves-of-a-split-denied-each-others-listings.md) deny each other's listings | the documents | `halves` | no |
| D45 | [Newcomers vouch](bugs/newcomers-vouched-for-empty-lists.md) for each other's empty lists | the documents | `newcomers` | no |
| S30 | [A stamp that crosses a roster change](bugs/a-late-stamp-missed-the-old-version.md) does not count in its own epoch | the documents | `late_stamps` | no |
| T10 | Near a roster change, [wiped members sign 0](bugs/catching-up-under-one-version-ended-doubt-under-another.md) | the documents | `wiped_reseed` | no |
| T11 | After an outage, [a newcomer counts 0](bugs/a-newcomer-counted-what-was-never-handed-over.md) | the documents | `dark_handover` | no |
| T12, T13 | As P24 with [a home that starts late](bugs/a-late-home-took-an-expired-doubt-for-a-word.md), and as P27 with [a version that spreads late](bugs/a-late-versions-home-gave-a-low-tally.md) | the documents | none | no scene; fixed before it |
| N85 | After a power cut, nodes are stale for four epochs while two stay away. promises.md now excuses that, but epoch-6 does not | this list | none | no scene; **open**, and shown in trial 14 |
| D70 | [A juror with a full disk](bugs/a-juror-with-a-full-disk-voted.md) votes, forgets and vouches, so others deny a listing | the documents | `full_juror` | no scene; held in runs 24, 31, 32, 34 and 35 |
| D71 | [Reads that fail for 5 s](bugs/a-passing-read-error-lost-accepted-mail.md) lose accepted mail | the documents | `bad_reads` | no scene; held in runs 24, 31, 32, 34 and 35 |
| D86 | With the fix for D71, a tally waits for as long as the reads fail. Trial 22 found it | the documents | `bad_reads` | no scene; held in runs 24, 31, 32, 34 and 35 |
| T24 | [A change of source](bugs/a-second-sources-stamp-was-taken-for-a-repeat.md) loses saved stamps of the new one | the documents | `new_source` | no scene; held in runs 24, 31, 32, 34 and 35 |
| T25 | [After the threshold is raised](bugs/an-old-jury-listed-under-a-raised-threshold.md), the old jury lists rare items | the documents | `raised` | no scene; held in runs 24, 31, 32, 34 and 35 |
| T26 | [A roster change makes the smaller side of a split the larger](bugs/a-roster-change-made-the-smaller-side-the-larger.md), and it denies listings | the documents | `split_reseed` | no scene; held in runs 24, 31, 32, 34 and 35. T27, where one side lacks the version, is **open** and has no scene |
| P36 | [A follower denies a listing](bugs/a-follower-denied-what-its-hosts-doubted.md) that its hosts doubt, after a cut and an outage of the larger side | the documents | `followed_minority` | no scene; held in runs 31, 32, 34 and 35 |
| P37, P41 | After the same faults, [a minority of an odd network](bugs/half-of-the-neighbours-were-no-majority.md) vouches for a lost disk; so does one that [never noticed its cut](bugs/old-disks-denied-listed-items.md) | the documents | `odd_minority` | no scene; held in runs 31, 32, 34 and 35 |
| P38, P39 | [A second outage, or a start as a cut begins,](bugs/a-second-outage-did-not-renew-a-doubt.md) leaves a node sure of its list | the documents | `followed_minority` has P39's restarts, but has not been seen to show it | no scene; fixed before trial 26 |

## Runs

Every run is here, the failing ones too. "Busy" is the share of its cores that were in use during a scene.
The commit is that of the programs. Each rule caught its planted lie in runs 1, 3, 5, 6, 7, 10, 11, 12, 15, 16, 17, 21, 23, 24 and 31 to 35; in runs 2, 18 and 20 all that had a case; in run 8 all but `complete`, and in run 19 all but `count`.

| run | commit | check | seed | busy | by the documents | by the brief, besides |
|--:|---|---|--:|---|---|---|
| 1 | 832bff9 | promise check, 20 scenes, 27 rules | 7301 | 99-100% in the two that broke | **exit 1:** `starved` and `starved_flood` broke, and the other 18 held. It also found P17 and P18 | P8, P11, P12, P16 |
| 2 | 663f1b0 | promise check, 7 new scenes, 32 rules | 8412 | 14-57% | **exit 1:** `seesaw` (P19), `sleeper` (P20) | P11, P16 |
| 3 | 663f1b0 | promise check, the other 28 scenes | 8523 | 30-77% | **exit 1:** `orphans` (P19), `stalled_jury` (P17), `starved_flood` (P22, 67% busy), `starved` (77% busy) | P8, P11, P12 |
| 4 | 663f1b0 | `starved` and `starved_flood` alone, on five cores each, to tell the system from the machine | 8523 | 48-49% | **exit 1:** `starved_flood` (P22). `starved` held, so the machine had a part in its failure | P8, P11 |
| 5 | dacdd88 | outside check, 70 nodes, 17 faults | 8634 | 59% | exit 0 | |
| 6 | 8fd309c | promise check, all 36 scenes | 8745 | 24-89% | **exit 1:** `rollback` (P23), `starved_flood` (P22, 67% busy) | P8, P11, P12, P16 |
| 7 | 6a7fcf1 | promise check, all 36 scenes | 70634 | 27-97% | **exit 1:** `starved_flood` (P22, 97% busy), `starved` (88% busy), `power` (five slow lookups) | P8, P11, P12, P16 |
| 8 | 6a7fcf1 | outside check, 70 nodes, 17 faults | 70635 | not measured | **exit 1:** no promise broke, but `complete` missed its planted lie | |
| 9 | 6a7fcf1 | `starved` and `power` alone, on six cores each, to tell the system from the machine | 70634 | 36-60% | exit 2: both held, so the machine had a part in their failures | P11 |
| 10 | 2c9261f | promise check, all 36 scenes | 260106 | 42-84% | **exit 1:** `starved_flood` (P22, 67% busy) | P8, P11, P12, P16 |
| 11 | fb13bb3 | promise check, all 43 scenes, 33 rules | 93317 | 12-84% | exit 2: all held | P8, P11, P12, P16 |
| 12 | d73a6a4 | outside check, 70 nodes, 17 faults | 93318 | 81% in its first 270 s | **exit 1:** `listed` (2 of 2,737), `count` (19 of 2,737), `available` (190 of 3,640), `takes_mail` (1 of 30,873) | |
| 13 | d73a6a4 | the six new scenes with a roster change, for the fixes since run 11 | 93319 | 24-97% | exit 0 | |
| 14 | 37d1171 | trials of the seven new scenes as they were written, mostly two at once on three cores | 37101 to 37103 | 64-99% | **exit 1:** a longer `rollback_reseed` (N85, 87% busy), `halves` (one late count, 95%), `wiped_reseed` (late counts, and stale before its fault, 99%; alone it held) | |
| 15 | 3c721a9 | outside check, 70 nodes, 17 faults, with run 12's seed, on ten cores of its own | 93318 | 55% from about 90 s on, with the judging | **exit 1:** `count` (3 of 1,918) | |
| 16 | 3c721a9 | promise check, all 43 scenes, 33 rules, on twenty other cores, at the same time as run 15 | 410277 | 8-83% | **exit 1:** `one_empty` (21% busy): `caught_up` (1 of 284) and `complete` (1 of 1,569). The other 42 held | P8, P11, P12, P16 |
| 17 | 0163709 | promise check, all 43 scenes, on six cores that it shared with small networks | 771204 | 31-86% | exit 2: all held | P8, P11, P12, P16 |
| 18 | 0163709 | outside check, 70 nodes, seven of the faults | 771205 | not measured | **exit 1:** `takes_mail` (1 of 14,512) | |
| 19 | with P29's fix | outside check, 70 nodes, 17 faults, with run 12's seed | 93318 | not measured; starved | **exit 1:** `listed` (36 of 3,795), `count` (54 of 3,795), `available` (324 of 3,990) | |
| 20 | with P29's fix | the same, with only `kill_all`, `churn`, `mixture` and `cut_halves` | 93318 | not measured; starved | **exit 1:** `listed` (11 of 566), `count` (27 of 566), `available` (156 of 1,120) | |
| 21 | with P29's fix | as run 19 | 93318 | not measured; starved | **exit 1:** `listed` (10 of 2,082), `count` (84 of 2,082), `available` (430 of 2,870) | |
| 22 | 7ce473c, 499fe27, 24c047f | trials of the five newest scenes as they were written, up to ten at once on eight shared cores | 55101 to 55103 | 54-94% | **exit 1:** `bad_reads` (D86, three times; it held at 24c047f), `raised` (late listings, stale nodes and a slow tally, 94% busy; it then held twice) | P11 |
| 23 | cc4682d | outside check, 70 nodes, 17 faults, on ten cores | 604914 | 71%; up to 100% | **exit 1:** `available` (22 of 2,870; 12 once a fault of the rule was mended) | |
| 24 | cc4682d | promise check, all 48 scenes, 33 rules, on fourteen other cores, begun with run 23 | 604913 | 8-92% | **exit 1:** `anyhow` (89% busy): `listed` (5 of 95), `count` (4 of 90), `available` (1 of 40). `juries` (92% busy): `count` (5 of 119), `available` (37 of 50), `prompt` (2 of 8,007). The other 46 held | P8, P11, P12, P16 |
| 25 | cc4682d | `anyhow` and `juries` alone, once each, on ten and fourteen cores, to tell the system from the machine | 604913 | 84%, 63% | exit 2: both held, so the machine had a part in their failures | P11 |
| 26 | 1362567, f8aba86 | trials of `odd_minority` and `followed_minority`, twice, and `mixed` once, on shared cores | 88101, 88102 | 56-96% | exit 2, both times: all held | P11 |
| 27 | cc4682d | those two scenes, on programs from before the fixes for P36 to P41 | 88101 | 82-94% | **exit 1,** as it should: `odd_minority` (`caught_up`, 28 of 142; `complete`, 172 of 1,153; after both of its cuts), `followed_minority` (`complete`, 42 of 2,340, all at the followers) | P11; `agrees`, for the same entries |
| 28 | a7bca85 | 16 of the scenes, on shared cores; stopped during a 17th | 551427 | 11-78% | those 16 held | P8, P11, P12, P16 |
| 29 | 2048fd8 | 15 other scenes, on shared cores; stopped during a 16th | 551455 | 17-99% | **broken:** `dark_handover` (86% busy): `majority` (48 of 284). The other 14 held | P11 |
| 30 | not noted | `dark_handover` six more times, and `blinks` once, on shared cores | not noted | 75-91% | **exit 1** once: `prompt` (4 of 3,048, 91% busy). `majority` held in all | P11 |
| 31 | 9478a9e | promise check, all 50 scenes, 33 rules, on nineteen cores | 915207 | 8-84% | exit 2: all held | P8, P11, P12, P16 |
| 32 | 60a990a | promise check, all 50 scenes, 33 rules, on nineteen cores | 926401 | 10-85% | **exit 1:** `dark_handover` (18% busy): `majority` (39 of 265). `juries` (70% busy): `available` (1 of 50). The other 48 held | P8, P11, P12, P16 |
| 33 | 60a990a | outside check, 70 nodes, 17 faults, on thirteen other cores, begun with run 32 | 926402 | not measured | **exit 1:** `available` (26 of 2,800) | |
| 34 | 60a990a | promise check, all 50 scenes, 33 rules, on sixteen cores | 926403 | 7-79% | exit 2: all held | P8, P11, P12, P16 |
| 35 | 60a990a | the same, on sixteen other cores, begun with run 34 | 926404 | 6-78% | exit 2: all held | P8, P11, P12, P16 |

Run 12 had no wrong answer and lost nothing. The cases that it printed are from 315 to 404 s, and the whole test suite had been started on the same cores at 283 s.
Run 15 repeated its seed on a later commit. `listed`, `available` and `takes_mail` held, so the machine is the likely cause of those. But `count` broke again, which has been fixed since: [P29](bugs/restarts-in-churn-kept-a-count-from-enough-nodes.md).

Run 15 had no wrong answer and lost nothing either. Its three cases are two items that fell due at 280 to 283 s, as `churn` began to restart three nodes every two seconds, with `mixture` after it.
Within 8 s every node that was not stale had a high enough count. But the restarted nodes took 4 to 12 s to be current, and one that was killed repeatedly took 20 s.
Up to 12 of the 70 were running and not current during `churn`, so 95% was not reached in the two epochs. For four epochs after `kill_all`, no node vouched for one that restarted.

Run 16 had **a wrong answer**, [P28](bugs/a-doubt-ended-before-the-gaps-were-shown.md). In `one_empty`, node 3 came back from a backup at 54.5 s, and the eight nodes that had kept their disks at 62.6 s.
At 63.6 s it was not stale, and lacked five entries that most had shown before the outage. Both cases are of that moment. Its cores were 21% busy, so load does not explain it. It has been fixed since, and run 17 has that fix.

In run 18 one node answered one delivery with 429, "the disk is not keeping up", at 248 s, during `split_holders`. That was not traced. No cut was among its faults, so `stale` had no case.

Runs 19 to 21 were made while [P29](bugs/restarts-in-churn-kept-a-count-from-enough-nodes.md) was being fixed, on six or eight cores of a busy machine, and their commits were not noted. They had no wrong answer and lost nothing.
By the nodes' logs, restarts in `churn` took 0.6 to 2.5 s. In run 21 the clients got a quarter of their usual number of answers, and the check counts a late answer as stale.

In trial 22, the five scenes were also played at 0163709, from before their fixes. Each broke the documents as its finding says.
`full_juror` did so only once its disk filled after the cut, and not before it: in the other order the nodes were stale, twice. `new_source` did not finish in its first three tries, through faults of its own.

Runs 23 and 24 had no wrong answer by the documents, and lost nothing. Other tests used some of their cores at times, and the machine is a virtual one, whose host took time from them. "Busy" includes that time.
Neither has the changes that came after cc4682d, such as the fix for P34.

In run 23 no node said `stale` without an excuse: each lapse was a late or missing answer, or an empty list. `listed` and `count` held, with `churn` just after `kill_all`, as in P29.
Ten cases were the rule's fault. It counted from 10 s, though the clients first asked at 12.7 s, and took an empty list for a stale one. It now does neither, with the same limits, and still catches its planted lie.
Judged again, the record has twelve cases, at four nodes, from 312 to 367 s. Their lists took up to 2.2 s, and the host took 41% of the cores' time for ten of those seconds. So the machine is the likely cause, but **the outside check has not exited 0 since run 5.**

Run 24's two failing scenes ran while the host took 32 to 47% of the cores' time, and their clients were up to 2 s late.
In `anyhow`, three items were listed or recounted within 6 s. But for the next 20 s, under overlapping wipes and cuts, 2 to 8 of the nodes in reach said `stale` at every second, so 95% was not reached.
In `juries`, up to 46 of the 48 nodes answered late at once, and eight that restarted took 8 to 11 s to be current. Two hot items were recounted only after 15 s, once the killed half of a jury was back; that wait was not traced.

Run 29's 48 cases are all the tallies of epoch 6. Version 2 governed it, but twelve members of version 1's home signed them, and `majority` wants the version that governs.
Their count of 0 was right: every node was down from epoch 4 until 0.3 s into epoch 7. A node counts an epoch under the old version if only that has an update of it, as when [a version spreads late](../docs/protocol-rosters.md#when-a-version-begins), and asks both versions' committees.
So the likely cause is that, after the restart, only the old jury finished an update of epoch 6. That is by reading; the logs were not kept. The rule is unchanged, and **may break so again.**
In trial 30, four lookups took 4.0 s as 24 nodes started at once, while the clients were up to 1.8 s late.

Runs 32 and 33 had no wrong answer by the documents, and lost nothing. Neither passed.
Run 32's 39 cases of `majority` are as in run 29: every current tally of epoch 6, signed by twelve members of version 1's home. Their count of 0 was right, since no node was up to accept mail in epochs 5 and 6.
Its cores were 18% busy, so load is not the cause. The rule asks for more than saved-13 does: the API promises only that `roster_version` is the roster from which the committee was drawn.
In `juries`, 16 of the 48 members were killed, and a follower said `stale` for 5.0 s, because "most neighbours are silent". It replaces a host after 4.5 s. Then, as the 16 restarted, it was not asked for 1.8 s, which made a sixth second.
follower-3 requires that `stale`, and a peer with half of its neighbours down is excused. But the rule does not know a follower's hosts, and gives it no such excuse. They are not logged, so that most were among the 16 rests on the follower's word. Both rules are unchanged.

In run 33 no node said `stale` without an excuse: each lapse was a late answer. The 26 cases are overlapping minutes at six nodes, whose lapses were mostly from 97 to 108 s.
The host then took 22 to 27% of the machine's time. Lists took up to 4.7 s, and the clients' own pauses overran by up to 3.2 s. So the machine is the likely cause, as in run 23.
The seeds of runs 34 and 35 were chosen before run 32 began. The host took 1% of the machine's time during them. They do not undo run 32, and the outside check was not run again.

In trial 14, `rollback_reseed` kept two nodes away for 46 s, to reach P24 and T12. No tally was wrong, but the rest were stale for 35 s. The scene now keeps them away for 9 s, and so reaches neither.
`newcomers` broke `rare` by the brief there, through a fault of the rule: it applied the founders' share to the grown roster. `dark_handover` once did not finish, through a fault of its own.
On programs from before their fixes, `halves`, `newcomers`, `late_stamps`, `wiped_reseed` and `dark_handover` each broke as its finding says. `rollback_reseed` held there, and `last_mail` was not tried.

Runs 7 and 8 shared their twelve cores with up to four small networks, for the trials below, on a machine that was busy with other tests.
In `starved`, the four nodes with a tenth of a core were stale for 6 to 17 s with no excuse, and two campaigns were listed or recounted late.
In `power`, five lookups took 4.9 s to get their 503, as all 38 nodes started on three cores. No request of any kind ended for 2 s, and then for 3 s more,
not even those whose connections were refused. The clients' own timer was up to 2.5 s late, and the rule allows for one such stall. So that is put down to the clients.
In run 8 the plant was at fault: it took out an entry that was 6.7 s old, and `complete` owes one only after 10 s. With an older one taken out of the same record, the rule caught it.

P19, P20, P21 and P23 were also shown on idle networks, where each went away with its trigger left out.
So were P24, P26, P27 and S26, each at least twice, beside run 7. P24's trial passes at 6db1937, and P27's at 3500aae, in one run each. No whole run has those two fixes.
Two trials found nothing, in one run each: tallies every 0.1 s as P23's twelfth member returns, and a roster change just after a twin has saved reports.

## Large runs of protocol 2

| check | commit | result |
|---|---|---|
| [a client, faults and checker from outside](../contrib/outside-check): 70 real nodes, 17 faults, no liars | `a487669` | nothing broken |
| 200 real processes in three sites: 14 of the 32 pairs of a workload and a scheme | `5cb41b9` | 13 broke nothing. `hostile` with claims left 24 items unlisted; the same trace passes at `059d26b` |
| 1,000 real processes: 9 of those pairs, `hostile` included | `f195d0b` | nothing broken |
| the same with 2.8 times the planned mail, on full machines | `f195d0b` | one peer was stale for 15 s |
| 5,000 real processes, on full machines | `7b0c6d5` | **promise 1 broke** for one item in nine |
| the soak, seeds 100,001 to 110,080 | `a487669` | **11 failed**, and one did not finish. All have slow hardware, and peers that were stale for too long. None gave a wrong answer. The eleven pass now, and are [tests](../internal/lab/sim/seeds_test.go) |

The run of 5,000 was a collapse.
