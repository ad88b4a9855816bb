# A long cut leaves nodes in doubt (A60)

**Open.** It costs time, and no right answer. **Test:** `TestALongCutEndsWithItsHeal`, in `internal/lab/ambush`. The same scene fails at 958722a.

**How it shows.** One of five members is down, and the others are cut into pairs for over three epochs. After the heal they flag, but deny nothing for four epochs, or until the fifth is back.

**Why no rule can help.** In three epochs the authorities can drop the four and admit others, who list with the fifth.
The four see the same either way, and `TestPeersThatWereDroppedWhileCutOffDoNotVouchForEachOther` is that other story. Only the authorities could tell them apart, and no answer may wait for those.

**Since then,** [the authorities' word](../an-ordinary-outage.md) ends the wait, if a quorum of them answer.
