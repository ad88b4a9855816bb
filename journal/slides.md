# Reports slide past silent keepers

**The problem.** Liars who held an item's home could give receipts and answer every round, while its honest members and its whole twin were down.
Each holder then saw just what it would have seen of an honest home, and the item was never listed ([S3](bugs/holders-did-not-meet-when-a-home-failed.md)).
Two rules had been added for failed keepers, and each judged a whole committee: *following* by the share of its members that answered, and *lookouts* by whether it had given any receipt. A lying majority passes both.

**The rule.** Judge each path apart. On a path, a report has one more keeper for as long as the last one's member is silent.
Liars can answer for the dead only on the paths that they are on, and all of an item's holders find the same members silent, so their reports meet.
A slide is a sweep like those that mend a sum that differs, so it needs no message or ration of its own. The protocol has it in full.

| option | outcome |
|---|---|
| Keep following and lookouts, with a higher share | Not built. Liars who hold a home are over half of it, and silent liars leave an honest home under half of its paths. No share tells the two apart. |
| The last carrier slides names when its link to the member is down | Not built. It is quicker, and outlives the holder, but every carrier must spool what it has carried for three epochs. |
| The holder slides in its rounds | **Built.** It takes two or three rounds, and the holder must be up. |

**Most reports slide for nothing,** since some member of nearly every twin is silent. So a fallback beyond the twin only logs them, and batches an item's once it knows of more holders than the list does.
With a third of a twin down, the next fallback gets one copy for each silent path, and sends no batch (`TestReportsThatSlideForNothingAreNotBatched`).
Where the home and twin have failed, 40 holders are still counted to within a sixteenth (`TestReportsThatHaveSlidAreCountedInFull`).

A later fallback's sums could never agree, as its members have what slid to each of them. So its reports are named on four ways a round, and not summed.

## What stays

A twin's pledges, and the passing on of what a fallback has saved. Those are for a holder that is gone for good, which slides nothing.

**Not tested.** Beyond 2,000 peers a round asks only three members of each committee, so slides take longer.

**Since then** a carrier says that a member is down, and silence means nothing: see [one loop](one-loop.md).
