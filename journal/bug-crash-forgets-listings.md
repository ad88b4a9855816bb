# Remembered listings were lost in a crash (N17)

**How it showed.** By reading, and then in a test. Notes are written once an epoch. Those that a crash loses are of listings that the log still has, and the next start did note them again,
but only in memory, for up to another epoch, and only if it had loaded its files before the listings lapsed. Meanwhile it deleted the old logs. So a slow load, or a second crash, lost them for good.
Until the load ended, lookups also missed what was in the files.

**Fix.** A start loads the files, notes the list as the log has left it, and writes that, before the first tick, the first deletion and the first answer.
A sync for each listing is then not needed: the log is that sync.

**Test.** `TestListingsThatACrashLeftInTheLogAreRememberedBeforeAnythingElse` (`internal/node`).

**Cost.** A start waits while up to 256 MiB are read and 16 MiB written.

**Attacked.** Without the write at the start the test fails. But a node remembered only what it saw: not what was listed and lapsed while it was down or cut off, nor what went with a lost disk (`TestAListingIsRememberedByANodeThatWasDownForIt`).

**Fix for that.** The node notes from which epoch on it may lack listings. Once it is current it asks members at random for their notes, and takes those that more of them give than can be lying (`internal/node/remember/missed_test.go`).
Certificates would need no vote, but a week of them is gigabytes, and former jurors can forge old ones.

**Cost.** A new greeting for guests, and about 1 KB for each listing that is fetched. With a third lying, under one draw in a million has enough liars to plant a memory, which refuses no mail.

**Attacked.** Two liars of seven planted, postdated and erased nothing. But a fetch [ended too soon](bug-a-fetch-of-listings-ended-undecided.md), [was stretched by a liar](bug-a-slow-liar-stretched-a-fetch.md),
[met incomplete pages](bug-members-denied-notes-that-they-had.md), and [did not follow damage](bug-a-damaged-file-of-listings-was-not-fetched.md).

**Still open** (`TestAListingThatHasYetToBeFetchedIsNotDenied`, marked). Until the fetch ends, a lookup lacks those listings, and does not say so. A lookup asks nobody, and to admit the doubt would make the milter and the DNS list stale for days after a wipe in a busy network.
Where a third lie, a few draws in a hundred have too few honest members, and the listings are missed; more, if honest ones were away too. A lower threshold would let liars plant.

**Found by** reading the code; the second half by a review of the fix.
