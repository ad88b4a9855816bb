# Twenty scripts that showed a bug, or could not tell

Models that had not written the code left 124 scripts on real processes, one for each bug that they found. At 546f15f5, 104 exited 0. Five showed their bug, and fifteen waited in vain or failed to set up.
Such a wait may mean that the script's premise is gone, or that a network no longer recovers. So each was run again at that commit and traced. Where only the premise was gone, a copy with that mended was run. All runs were single, several at a time on five shared cores.

## What they showed

| script | why it ended so | with the premise mended | finding |
|---|---|---|---|
| B5, B6, B8 | They go back to 958722a, which now refuses the folder | On today's program, after the same crash or full disk, all five list the item and the tally is 3 | fixed |
| O15 | It asks a leaver, which is out of the network before the lease ends | The newcomers are ready three epochs into their version, remember the last listing, and tally 4 of 4 | fixed |
| O2 | An authority that is cut off no longer reseeds | With a voted change in its place, the member agrees 15 s after the heal, and the certificate still verifies | fixed among seven |
| O16 | It waits for three of six to be dropped, and only two are without an operator | With the operator's word the rest are ready in 0.6 epochs. Without it they took **8.1 epochs**, and now take 0.2 | [a bug](bugs/survivors-doubted-for-four-epochs.md) |
| H10 | The smaller side of a cut shows nothing for fifteen epochs | From the sixteenth it listed what the other side **denied** | T27, which a handover has since mended |
| H11 | The restore is now noticed, so tallies are stale | They stay so for the window, even once the fifth member is back. With the disks as they were, the count is right | [a documented limit](../docs/running.md#backups-moves-and-reboots): the four may have saved reports that the fifth never had |
| H16 | The loss is now noticed, so the tally is stale | It is stale for the 90 s watched, and never low | H210: the holder still has the report |
| H12 | The smaller side shows nothing | It says `stale`, and all 50 list the items 11 s after the heal | fixed |
| U7 | Nothing is shown within a pause of 0.85 s | With the pause at the lease's end, the paused node said `stale` 12 times and `popular` 4 times, and never denied | fixed for a pause |
| U3 | It asks for a report of the present epoch, and the slow node starts four epochs later | The item is listed, and then remembered | fixed |
| H14 | Its limit of 8 s is the lease | `popular` took 10.5 s, and 10.4 s in the control. The bug was a wait of about an epoch, of 40 s | fixed |
| H15 | | It shows A6 | [a limit](../docs/limits.md) |
| U11 | | It shows U11, since it sets Postfix up without the guide's checks at every entrance | a limit of Postfix |
| U9 | | It showed U9, and its nodes now refuse to start | [now fixed](bugs/an-upgrade-kept-unsafe-trust.md) |
| U18 | Its limit of 30 s is close to the usual time | Unchanged, the wiped member was ready after 24.6 s, with 3.2 s of CPU. It had been a minute | [mended in part](bugs/catching-up-rested-on-idle-cores.md): it still rests between pages |
| E3, E12 | That machine lacked OpenDKIM | They exit 0 unchanged | fixed |
| B1 | Its `rsync` of a running folder failed, which did not happen again | It exits 0 unchanged | fixed |

So of the seven that waited for a network to recover, list or change its roster, five had only lost their premise, and two led to bugs.

## Three leads from a stress test

A model that had not written the code saw each of these once, with no control.

**558 confirmed campaigns were never listed,** after all nodes were killed with a backlog and a full window. That is [S210](bugs/a-full-window-forgets-a-backlogs-partners.md).

**5,108 items were remembered, though `/v1/changes` never gave them.** An entry that expires while it is held, or while a node is down, goes straight to the node's memory.
Seven nodes with epochs of 10 s took five campaigns a second, and lost power for six epochs. Of 75 campaigns, 22 were never given by any node, and all 75 were remembered by all seven. With a cut in place of the power cut, all were given.
The stress test's own overload, with its faults, left 4 of 30,240 so. Those were counted three epochs before all nodes were killed. We did not see thousands.
Nothing is lost: such mail scores as a listing does, and `watch` asks about its copies after any outage. The manual did not say so, and now does. With the default epochs it takes an outage of a quarter of an hour.

**Listed items were stale a third of the time among 30 nodes, and never among 7,** after a power cut with a member away. With epochs of 60 s that came to 17%, and the stale items were just those that said `reported` once the doubt ended.
A node in doubt may lack the count that makes such an item `popular`, so it says `stale`. Among seven the bar is the threshold, so no listing is `reported`. Such mail lost its score of 1 for four epochs. The answer now has `remembered`, which keeps that score: see `TestAReportedItemIsScoredWhileThePeersAreInDoubt`.
