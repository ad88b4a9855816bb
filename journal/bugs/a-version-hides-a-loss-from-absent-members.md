# A roster version hides a loss from members that were away (J100)

**Open.** `ambush.TestAVersionThatDropsASignerHidesNoLossFromThoseWhoWereAway` is expected to fail.

**Found by** a model that tested the fix of [J84](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written it.

**How it shows.** Three of seven are stopped, and the other four save a report. A version drops one of those, and the other three lose their disks. All six then sign 1 for two holders, and the tally is not stale. A version that admits a sixth to five does the same.

**Cause, by reading.** `judgeAbsence` asks whether a majority of the present committee have lost their disks. The report was saved by a majority of an earlier one.

**No fix was tried.** A keeper could judge its absence against each committee in which it has sat since it was last level. But if members that have left count as lost, a plain departure may leave tallies stale for a window, as in J93 and J94.

[A new rule for absences](../judging-absences.md) was tried, and undone.

A model that tested that rule found two more cases on real processes, with and without it. In Y121, three of seven are cut off instead of stopped. In Y122, a version drops all six signers of eleven while the rest are stopped, and no disk is lost. Each tally is 1 for two holders, and not stale.
