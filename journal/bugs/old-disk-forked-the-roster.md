# An authority with an old disk forked the roster (R12, N56, R110)

Tests: `service.TestAnAuthorityWithAnOldDiskSignsNoSecondRoster`, `TestALoneAuthorityWithAnOldDiskHearsThePeersFirst`, `agree.TestAPartyThatRecoversCastsNoSecondVote`.

**How it showed.** Two of three signed version 2. One of them came back from a backup while the other was down, and signed another version 2 with the third.

**Cause.** An authority voted as soon as it started.

**Fix.** At first: after a start it hears every other authority that runs a service, and takes itself to have cast whatever votes their states allow for.
With two or three authorities it waits for as long as that takes, or until its operator gives `authority resume`: a true disk and an old one look the same, to it and to the third.
With four or more a liar could make it wait for ever, so it waits an epoch. A lone authority waits an epoch for peers to bring it versions.

That still let one of four fork with a liar's help, and a lone one by itself (`TestARestoredAuthorityAndALiarCannotFork`, `TestALoneAuthorityThatWasRestoredWaitsForItsOperator`, `TestOldVotesAloneShowACopy`).
So the votes now name an empty file, and the time at which it last changed, which no backup can put back. An authority that finds its folder a copy waits until it has heard
an honest member of every quorum that it may have voted with. That costs one more sync for each vote, and a lone authority whose folder is moved or changes owner needs `authority resume`.

A snapshot of a whole disk has those times too (`TestAnAuthorityFromASnapshotAndALiarCannotFork`, `TestNoSnapshotOfADiskPassesForTheLatest`). It lacks only what is in memory.
So the votes have a random mark, and a memo of the latest is kept in `/dev/shm`. With the right memo an authority votes at once; with a wrong one, or none, it has the strict wait.
That replaces the epoch's wait of four or more, and the endless wait of two or three after a mere restart. `TestRestartsInMidVote` and its neighbours again run with two of three, and no operator's word.

A lone authority that booted from a snapshot still forked, and we had argued that it has nobody to ask. It has the members. And several that all booted from snapshots vouched for each other (R110).
So a check-in names the member's latest version, and an authority's state says whether it is unsure. One with no memo, and too few sure colleagues, waits until half of the members have named its own version
(`TestALoneAuthorityThatBootsFromASnapshotCannotFork`, `TestAuthoritiesThatAllBootFromSnapshotsLearnFromTheMembers`). A third would have let the liars and one lagging member do it; over half would stop the recovery from an exodus of half.
It does not dial them: that would need a second signed exchange, to save a wait of under half an hour among 1,000 peers, and about four hours from 10,000, by arithmetic.

**Still open:** `TestASnapshotCannotForkThoughHalfOfTheMembersDenyTheLostVersion`. If the lost version reached only liars and members that are now away, all that the authority hears is as after a plain reboot.
Even hearing every member would not do, as it may have reached only liars. A snapshot with the machine's memory is a second running copy, which nothing in it can know.

**An attempt that failed.** We waited for three fifths of the members, and for two thirds. Either passes that test, and only moves its bound. With either, a rebooted authority made no version while half were away (`TestAnAuthorityVotesAgainAfterAReboot`), which is when drops are needed.

**Two ways to make a fork harmless,** which we reasoned about and did not build. A closing head could name its successor's digest. But the other fork needs no closing head after sixteen epochs, or three if it drops the first one's members, and a fork lasts longer than that.
A node could stop once it sees two rosters of one version. But the lost one may be with liars alone, who could then stop the network at any later time.

**Cost.** Of up to four authorities, one that is rebooted while another is down, or silent, does not vote until that returns or its operator acts. There is a small file outside the authority's folder.

**Attacked.** With a liar, a cut and no peers in reach. Both forked, and are mended as above, but for snapshots. No test noticed if a service left out the recovery of its votes; `TestARestoredAuthorityIsBoundByWhatItMayHaveCommitted` does.
The first of those tests once forked because another test's authority, with the same key, had taken the port of one that was down. Each now has a loopback address of its own.

**Found by** a review of `2365766`.
