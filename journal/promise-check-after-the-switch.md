# The promises, checked from outside after the switch

## The problem

After [the switch](the-switch.md), restarts, the hand-over, the twin and the Pyzor port all changed within two hours. A model that had written none of it tried to break them on real processes, with [the window check](../contrib/window-check/README.md) and new scenes for it.

The settings are those of `init`, but for epochs of 10 s, or 20 and 30 where stated. Nobody lies. Each run was made once, and all are here.
The first runs shared four full cores with simulations. **That can explain a late or stale answer, but no wrong one.**

## What it found

| fault | since |
|---|---|
| **A wrong denial.** Five of seven members ran on spare machines, and then on their first ones again. Their memos showed their old logs whole, so they denied a listing that a sixth had shown: 283 times in 20 s. The old plane said only `stale` | [The rule is taken back](an-ordinary-outage.md) |
| **Tallies were stale for good** in two committees of three, after seven hand-overs with faults. All nodes said that they were ready | Its author found that a committee could release before slower ones had inherited, and mended that. See below |
| After a wipe or a power cut, four campaigns got a further entry with a count of 4, for up to 32 holders. It showed once the right entry had expired. By reading, a prover that lacks the list makes a first proof, and the others see the earlier count and add nothing | [Fixed](bugs/a-low-count-outlasted-the-right-one.md), as U231. That reading was wrong |
| Four tests had been deleted by mistake | [They are back](ported-tests.md#a-second-reading-of-the-switch-and-of-all-up-to-09a9905a) |

## Runs on the way

There are seven nodes unless stated. The shares are of the whole run, faults included. The last is of the due lookups that an outage of over a third excused; those campaigns are judged again at the end.

| build | scene | result | lookups with no verdict (%) | tallies | posts refused | excused |
|---|---|---|--:|--:|--:|--:|
| a60ca610 | `failed_back`, 20 s | **306 wrong denials** | 17 | 4.8 | 4.6 | 38 |
| 9fdb4bfb, the old plane | the same | kept | 25 | 15 | 4.9 | 32 |
| 6b4d7c8e | the same | kept | 27 | 8.3 | 6.5 | 28 |
| a60ca610 | `rolled_back_and_killed copied_back shortened rolled_back`, 20 s | no denial. All last tallies stale, as the manual says when most are restored at once | 39 | 61 | 10 | 35 |
| | `zeroed`, 20 s, with the ring whole; and zeroed too | the same | 17, 46 | 32, 32 | 5.7, 5.6 | 22, 13 |
| | `backlog`, 30 s | kept: all 4,800 sampled of 122,670 confirmed checks were tallied | 7.6 | 0.3 | 0.5 | 0 |
| | `rolling_upgrade` from 546f15f5 | kept | 44 | 14 | 11 | 23 |
| 6b4d7c8e | `killed_upgrade` from 9fdb4bfb; 131 kills | kept | 34 | 35 | 17 | 0.9 |
| cf2c067d | five of seven are expelled while down, and start again with all authorities restored | They answered no lookup. The machine's disk then hung, and all last answers were stale. The scene is not kept | 63 | 48 | 36 | 47 |
| | `handovers`, 36 nodes. The machine's disk hung for 80 s | **69% of the last tallies stale; 5 low counts.** No campaign unlisted, and no tally low | 24 | 17 | 4.0 | 0 |
| 5b6cca58 | `wiped_handover` without its power cut, 36 nodes | kept | 17 | 1.4 | 1.0 | 4.3 |
| 697ec2bc | `wiped_handover`, 36 nodes | kept | 14 | 3.0 | 0.8 | 3.5 |
| the cheaper twin, before it landed | `committee slow_committee`, 36 nodes | **2 low counts** of 8,535. Every tally was whole | 12 | 9.0 | 5.6 | 0 |

Four more runs gave no verdict, by the check's own faults. Two moved five members while a sixth was down, after which all are stale for four epochs. One wrote a bad `node.toml`, and one had too few relays.

## Runs after the fixes

These ran at 005850f4, on eight cores. Midway the machine's disk hung several times, for up to 40 s, and the cores were then needed for other tests. Later changes to the core have not been checked from outside.

| scene | result | lookups with no verdict (%) | tallies | posts refused | excused |
|---|---|--:|--:|--:|--:|
| `outages disks` | kept | 24 | 12 | 2.4 | 12 |
| `rolling_upgrade` from 546f15f5 | kept | 46 | 12 | 10 | 16 |
| `disks killed_upgrade` from 9fdb4bfb; 131 kills | kept | 42 | 24 | 8.3 | 0 |
| `failed_back backlog`, 20 s | No denial, and every sampled check was tallied. **One tally lacked a saved holder.** In the last steps, while the disk hung, 62 answers were stale and 206 campaigns were not seen listed again | 15 | 2.4 | 2.5 | 5.0 |
| `handovers`, 36 nodes | Stopped, with no verdict. **Tallies had not come back** four minutes after the last fault, but the disk hung in that time | | | | |
| `hung_handover`, 36 nodes | Stopped. Tallies were back 83 s after the disks | | | | |
| `committees`, 36 nodes | Stopped. Tallies were back 7 and 9 s after the first two wipes | | | | |

**So the mend of the stale tallies is not confirmed on real processes.** [A later run](bugs/an-unfinished-hand-over-left-tallies-stale.md) found a second cause.

The missing holder was one of the five, and its report was saved just before they went back. That was U233, and it is P5. We played the scene again, had one report saved before the sixth member was cut off and one after, and searched the disks for their fingerprints.
After the fail-back the first was on the sixth's disk alone, and was tallied. The second was on no disk, and its tally was empty and not stale. The first machines had been stopped cleanly, so nothing on them showed the time on the spares.
Only the sixth could tell that the five had once had more, by its cursors. One liar could say the same, and make all tallies stale. `TestSignersThatAllFailBackSignNoLowCount` has the scene.

## After a burst

U230 still happens, and the old plane does better. These are two scenes of the promise check, with seed 304, on three cores that ran nothing else of ours and were 91 to 99% busy. A refusal counts if it came when the promise allows none.

| scene | build | posts refused | nodes stale for too long |
|---|---|--:|--:|
| `overload`, 24 nodes | 9fdb4bfb, the old plane | 3,411 of 9,944 | none |
| | 005850f4 | 4,645 of 11,582 | all, for 16 s |
| `held_back`, 18 nodes | 9fdb4bfb | none | none |
| | 005850f4 | 3,208 of 6,095 | all, for about 13 s |

Streams refused mail until the load ended, 35 s after the relief, and were stale for 35 to 45 s in all. Eight confirmed campaigns were never seen listed, but every node remembered them in the end. No answer was wrong.

## What was not done

False draws were only read: a count rests on tickets only at `sample` holders or where holders are sampled, and there draws are checked. No run had one.
Versions came four epochs apart at the least, so a second met a hand-over only at nodes that were out. No run had the five minutes of `init`, or over 36 nodes.
`contrib/outside-check`, the stress scripts and most of the promise check's 79 scenes were not run.
