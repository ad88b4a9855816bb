# Just after a heal, a member signed a count without a saved report (P30)

Test: `ambush.TestAMemberWhoseMatesComeBackInTurnSignsNoLowCount`.

**How it showed.** 70 real nodes on busy cores were cut in halves, and nine of a committee's fourteen saved a report. In a tally that began as the cut healed, one of the other five signed 0. That tally had no majority, and said `stale`.
The record does not show the messages. The test reaches the same answer in the way below.

**Cause.** A member signs once it has fetched what a majority had announced. So that a flood cannot hold it up, it left aside what was announced over half a second after a majority had answered its roll.
But a mate that answered later than that, or whose link was reset, had announced everything later. So it counted as fetched, with nothing fetched.

**Fix.** That limit is only for the mates that made the majority, and never leaves aside what came before a mate's last Inventory.

**Cost.** Such a member signs later, or not at all.

**Found by** the outside check.
