# After an outage, a home that came back from backups gave a tally of 0 (P23, P24, P27)

**Found by** a tester, on real processes.

**How it showed.** All nodes lost power. Eleven members of a home came back from backups, and the twelfth and the holder were late. The tally lacked a saved report and was not stale, though the same node doubted its whole list.

**Cause.** A member with any disk at all supposed that under a third of its mates had lost anything.

**Fix.** While it awaits the absent after an outage, a member takes no word of mates that are behind too, unless it is level with every one of them.

**Cost.** After an outage of the whole network, a committee with a member still away gives no count for the epochs before it. Nor does any for a version's first epoch, while a neighbour is away.

**What remains.** If only that committee was down, nothing tells it from one that merely restarted: see [P5](members-signed-low-counts.md).

**Attacked.** Among 120 nodes, peers that missed none of their own neighbours ended the wait for the rest: see [P7](old-disks-denied-listed-items.md).
The wait also ended (P24) with the list's doubt, an epoch before the last tally could be asked for. It now outlasts that: `TestAHomeFromBackupsSignsNoLowCountWhileOneCanBeAskedFor`.
And if a roster version began just after the outage, the new home had nobody to wait for, and signed 0 (P27). Until the absent are back it now signs no tally of that first epoch:
`TestANewHomeSignsNoLowCountWhileTheOldOneWaitsForItsLastMember`.

**Test.** `TestAHomeThatComesBackFromBackupsWaitsForItsLastMember` in `internal/lab/ambush`.
