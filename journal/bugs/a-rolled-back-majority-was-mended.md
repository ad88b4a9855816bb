# Members that had been away let a rolled-back majority vouch (Q400, Q402)

**Fixed,** but for what remains of [P5](a-general-reboot-hid-snapshots.md). **Found by** a model that had not written the code, among seven real nodes.

Four of seven saved a report without the other three, and then went back to disks that lacked it. A tally lacked the report, and was not stale.

## Boots from snapshots (Q400)

**Cause.** The three counted as caught up once they had heard all their mates. They were over a third, and so lifted the doubts of the four.

**Fix.** Nobody catches up by hearing a committee whose doubts stand. The same mistake let three snapshots and a wiped disk pass for too few to have given a receipt, so lost disks now count with the rebooted.

We did not let doubts stand just when most are heard to have rebooted. A member that hears the three first would have dropped its own by then.

**Cost.** Tallies are stale until operators set `trust_disk` after a power cut of over half of a committee, where it took two thirds before.

## Going back from spares (Q402)

It showed in four runs of seven. Scenes that order the links show it every time, in three ways.

| cause | fix |
|---|---|
| A member that knew of its loss mended from the three, and from a mate that had yet to be reminded | After a loss, a mate's word counts only once that has caught up since its start, or four epochs have passed |
| The four had been alone for over four epochs, and had caught up with each other | A member that was reminded mends only from Levels of 7 s later |
| The three heard the four before those had taken their reminders | A mate that states an earlier loss than it has signed counts as lost |

**Cost.** A member that fails back without the manual's `touch` is ready 7 s later. One that is wiped while its mates restart waits for one more round of Levels.

**What remains.** If the four reach no mate that can remind them for four epochs, they vouch for each other. So may five of seven, if only one of them reaches such a mate. After those four epochs, one that is reminded over 7 s before the rest can still be mended by them. The `touch` at each prevents all of that.

**Tests.** `TestThoseWhoWereAwayLiftNoDoubtOfAMajoritysSnapshots` and `TestThoseWhoHaveYetToBeRemindedOfAFailBackMendNobody`.
