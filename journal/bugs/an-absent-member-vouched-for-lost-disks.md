# A member that had been away vouched for those that lost their disks (J84)

**Fixed,** at a cost that is a known issue (J93).

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** One of five was down while three saved a report. The other four were then restored from earlier backups, or wiped, and the fifth came back. All signed a count of 0, and the tally was not stale.

**Cause.** A member took the past from any mate that had lost no disk. That does not say that the mate was there when the reports were saved.

**Fix.** A member that has been away keeps its past only if it is level with a mate that has caught up and has its own, or with so many that have theirs that the rest are no majority. If a majority lack it, so does this member.
Nobody takes the past from one that has yet to catch up. On real processes the tallies are now stale, with a warning: after a restore, after a wipe, and if the fifth was only paused.

**Rejected on paper.** Going by the last epoch in which the absent member was level. A report can be saved within a second of its going.

**Cost.** If most of a committee lose their disks at once, and the rest were down or heard too few neighbours meanwhile, tallies are stale for a window unless the twin has the reports. That is so even if the rest had missed nothing, since they cannot know that. Listings go on.

**Founders (J90, J92).** A model that attacked the fix, and had not written it, found that it did not hold for a founder in its first run, whether cut off, paused or late. That one marked its store as new in every tick, which undid the finding. It no longer does once it has found a loss.
Our runs had missed it, since they restarted every member first. Both of that model's scripts now pass. A member from a backup made before its first run still gives the others a past: see H16.

**Moves (J93).** The same model showed the cost in plain use. Three of five are moved at once, and tallies stay stale for a week, where the release before answered in seconds.
The two that stay see most of their committee go, and come back as copies. A cut followed by a restore looks the same, and there a count would be wrong. Links that were closed show nothing either, since a cut in one direction closes them too. So the fix stays.

**Newcomers (J94).** That model also grew a network from five to eleven, with newcomers that started late from copied folders. Those show no first start, so the five took them for a majority that had lost its disks, and tallies were stale for a week.
A version's newcomers now count as having lost nothing, until the member has been level with its committee after that version's first two epochs. So J84 remains for a member that has been away since then, if the loss is a majority only with those newcomers (H16).

**Tests.** `TestLateNewcomersWithCopiedFoldersAreNoSignOfALoss`, `TestAFounderVouchesForNothingThatItMissed`, and `TestTalliesOutlastAMoveOfMostOfACommittee`, which is expected to fail (internal/lab/ambush). `TestAKeeperThatWasAwayVouchesForNothingThatItMissed` (internal/core/window).

[A new rule for absences](../judging-absences.md) was tried, and undone.
