# Old and withdrawn votes were carried, and a used invitation worked again (B2, O13, O10, O11)

**Found by** a model that tested the operator's tools, and had not written them; B2 by one that tested restores.

**How it showed.** A restored lone authority carried a vote that had been carried and reversed, which shortened the window and dropped saved reports. It also admitted a second node on one invitation. A vote that was withdrawn while its service was down expelled a member ten epochs later. A voted size lapsed while one of its voters was down.

**Cause.** A vote named no version, a ballot no epoch, and an invitation no time of making. A missing ballot counted as a withdrawal.

**Fix.** A vote names the version at which it was given. A service sets it aside if its folder is a copy, or if a version that it missed had carried it. A ballot names its epoch, and counts for two more. A size that the roster has stands while its voters and the silent make a quorum. An invitation names its giver's latest version, and is refused if records may have been lost since.

**What it broke (J21, J22).** A model that tested this fix found that a vote for a size was judged against the backup's version. So one for the size in force was set aside, and a withdrawn one kept. It is now judged when the copy wakes. A backup from before a vote still lacks it.

**A restore before the next version (J42)** still kept a withdrawn vote for a size, as another tester of the fix found: no version had yet shown the withdrawal. A vote that is withdrawn or replaced is now named in the machine's memory, and set aside if it comes back.

**Tests.** `TestARestoreBeforeTheNextVersionBringsBackNoWithdrawnVote`, `TestASnapshotBringsBackNoWithdrawnVote`, `TestARestoredVoteForASizeIsJudgedByTheLatestVersion`, `TestARestoredAuthorityCarriesNoVoteThatHasEnded`, `TestTheBallotOfASilentAuthorityLapses`, `TestAVotedSizeStandsUntilItIsWithdrawn`, `TestNobodyIsAdmittedWhileARecordIsMissing` (internal/authority/service).

**Cost.** A moved authority's waiting votes must be given again. Authorities of this release and of earlier ones do not count each other's ballots.

**An attempt that failed.** We did set them aside at every reboot, and votes for sizes in force too. That test passed. But a vote that had been confirmed was never carried (`TestAuthoritiesThatAllBootFromSnapshotsLearnFromTheMembers`), and a voted size lapsed, which is J21 again. A lone authority has nothing that tells the two boots apart.

**Colleagues now hand back its last word.** A design review proposed that they hand back its last ballot. A ballot will not do: it is for one version, has no time finer than an epoch, and is replaced by the first one that the rebooted authority shows.
So an authority signs the names of its standing votes, with the time, whenever they change. Every authority keeps the latest of each on disk, and shows them all in its state. After a reboot an authority has no votes until it has heard the others. If they have a later word than its disk, it sets aside each vote that is older than that word and not in it.

`TestARebootFromASnapshotBringsBackNoWithdrawnVote` passes, but only because the votes wait: it has no colleague speak. `TestColleaguesShowThatAVoteInASnapshotWasWithdrawn` and `TestASizeInForceDoesNotOutlastItsWithdrawalByASnapshot` go on to the next version, and fail if the word is ignored. `TestALiarCannotHaveAVoteSetAside` has old and forged words.

**What is left** is a withdrawal that no colleague heard, as every one of a lone authority is. Nothing anywhere then differs from a reboot with the vote standing. `TestASnapshotBringsBackNoVoteWhoseWithdrawalNoColleagueHeard` is expected to fail.
