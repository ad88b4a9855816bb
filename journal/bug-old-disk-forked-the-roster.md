# An authority with an old disk forked the roster (R12, N56)

Tests: `service.TestAnAuthorityWithAnOldDiskSignsNoSecondRoster`, `TestALoneAuthorityWithAnOldDiskHearsThePeersFirst`, `agree.TestAPartyThatRecoversCastsNoSecondVote`.

**How it showed.** Two of three signed version 2. One of them came back from a backup while the other was down, and signed another version 2 with the third.

**Cause.** An authority voted as soon as it started.

**Fix.** After a start it first hears every other authority that runs a service, and takes itself to have cast whatever votes their states allow for.
With two or three authorities it waits for as long as that takes, or until its operator gives `authority resume`: a true disk and an old one look the same, to it and to the third.
With four or more a liar could make it wait for ever, so it waits an epoch. A lone authority waits an epoch for peers to bring it versions.

That still let one of four fork with a liar's help, and a lone one by itself (`TestARestoredAuthorityAndALiarCannotFork`, `TestALoneAuthorityThatWasRestoredWaitsForItsOperator`, `TestOldVotesAloneShowACopy`).
So the votes now name an empty file, and the time at which it last changed, which no backup can put back. An authority that finds its folder a copy waits until it has heard
an honest member of every quorum that it may have voted with. That costs one more sync for each vote, and a lone authority whose folder is moved or changes owner needs `authority resume`.

**Still open:** `TestAnAuthorityFromASnapshotAndALiarCannotFork`. A snapshot of a whole disk is the same as a true disk in every bit, and one authority that is cut off looks like one that is down.
So any rule that stops this also stops every version when one of four restarts while another is down (`TestARestartWhileOneOfFourIsDownStopsNothing`). The operator can delete `witness.*` to have the strict wait.

**Cost.** Of three authorities, one that restarts while another is down makes no version until that returns or its operator acts; and all three must run to found a network.
Otherwise a restart delays a version by at most an epoch. The tests that only ever start two of three now give that word.

**Attacked.** With a liar, a cut and no peers in reach. Both forked, and are mended as above, but for snapshots. No test noticed if a service left out the recovery of its votes; `TestARestoredAuthorityIsBoundByWhatItMayHaveCommitted` does.
