# A roster version hides a loss from members that were away (J100)

**Fixed where a member is dropped:** `window.TestAVersionThatDropsASignerHidesNoLossFromThoseWhoWereAway`. On real processes it still shows where one is admitted.

**Found by** a model that tested the fix of [J84](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written it.

**How it shows.** Three of seven are stopped, and the other four save a report. A version drops one of those, and the other three lose their disks. All six then sign 1 for two holders, and the tally is not stale. A version that admits a sixth to five does the same.

**Cause, by reading.** `judgeAbsence` asks whether a majority of the present committee have lost their disks. The report was saved by a majority of an earlier one.

**Fix** (`window/absence.go`). The log notes the last epoch in which the peer was caught up. A keeper judges its absence against every committee that has been at work since, as far as the chain of eight versions goes. Members that have left count as missing, but only if another is missing too. Otherwise dropping dead members would leave tallies stale for a window.

**Cost.** If all were away over a version, and those that it dropped are a majority with those that are silent, the rest wait for the silent ones.
