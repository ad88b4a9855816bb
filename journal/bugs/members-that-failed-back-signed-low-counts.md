# Members that went back from spare machines signed low counts (U233)

**Narrowed.** **Found by** two models that had not written the code, on real processes.

Five of seven moved to copies of their folders, one at a time. A report was saved while the other two were cut off for a moment. The five then went back to their first folders, and a tally that was not stale lacked the report.

**Cause.** Each first folder matched its machine's memo, so it started as intact.

**Fix.** A spare starts from a copy, which it takes for a loss, and the date of a member's last loss never falls. Members now sign that date for their mates, who show it to them in each new session. One that is shown a later date than its own has lost its disk.

| option | outcome |
|---|---|
| Let a mate say that it has seen more starts | Only on paper. Unsigned, one liar could make all members lose their word at once, and two of seven are too few for a vote |
| That alone, with signatures | Not enough. With the five plainly wiped, the tally was low too, by [J220](a-brief-cut-hid-a-wiped-report.md) |
| **The signed date of the last loss, and J220's fix** | Kept. It needs no new state on the disk |

**Cost.** About 66 bytes twice in a session, for a member that has ever lost its disk. If most go back at once, tallies are stale for a window, even where nothing was lost.

**What remains.** Mates keep the date in memory, and under its signer's key of the time. If all of them have restarted too, this is what is left of [P5](a-general-reboot-hid-snapshots.md), and the manual's `touch` is needed.

At first a reminder could be undone by mates that had yet to get theirs: see [Q402](a-rolled-back-majority-was-mended.md).

**Tests.** `TestMatesRemindThoseWhoFailBackOfTheirSpares`, `TestMembersThatFailBackInTurnCostNoTally` and `TestNoLiarCanRemindAMemberOfALossThatItHasNotHad`.
