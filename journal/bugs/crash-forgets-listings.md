# Remembered listings were lost in a crash (N17)

**Narrowed.**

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

**Attacked.** Two liars of seven planted, postdated and erased nothing. But a fetch [ended too soon](a-fetch-of-listings-ended-undecided.md), [was stretched by a liar](a-slow-liar-stretched-a-fetch.md),
[met incomplete pages](members-denied-notes-that-they-had.md), and [did not follow damage](a-damaged-file-of-listings-was-not-fetched.md).

**What was left.** Until the fetch ended, a lookup lacked those listings, and did not say so. The milter said `not_popular`, and could learn a spammer's domain as a known sender.
And where a third lie, 3.5% of the draws of 96 members had under the 56 honest ones that were needed, so the listings were missed for good.

**Fix for that.** From the moment that a node is current with a gap, a lookup that finds no note is answered as if the disk were slow: `memory_unread`, and `stale` for mail.
The hashes are fetched in 1,024 parts, and the doubt ends for each part as it is decided, or when the gap is a week old. The node asks 199 members and believes 100, so liars plant or hide in under one draw in a million.

**What failed.** One doubt for the whole fetch would keep all unlisted mail `stale` to its end, and a single undecided note would prolong that.

**Tests.** `TestAListingThatHasYetToBeFetchedIsNotDenied`, `TestANodeDoubtsItsMemoryFromItsReturnUntilItHasFetched`, `TestOnlyWhatTheUnheardCouldDecideStaysInDoubt`, `TestLiarsAreSeldomEnoughWitnessesToPlantOrHideAListing`.

**Cost.** A fetch in a large network is twice as long. For up to 30 s of it, unlisted mail is `stale`, and teaches no sender. Listed mail is marked as ever, and `/v1/ready` does not wait.

**What was left.** After those 30 s only the API admitted the doubt, since [others could keep mail stale for a week](liars-kept-a-returned-nodes-mail-stale.md).
A node that had fetched half of 120,000 listings after a minute told mail that the other half never were.

**Fix for that.** Mail is `stale` until half of the witnesses have answered for its part, and after that if one of them gave its very hash and the unheard could decide it. So a made-up note holds up only its own hash.
To hold up all mail, liars must silence half of the members, which would stop the network anyway. Members ask with their pass, which strangers cannot crowd out.
Since mail now waits for the fetch, that asks again within seconds, draws anew when half have dropped out, and gives up a repeat for a new gap.

**Tests.** `TestMailIsNotClearedWhileALongFetchMayYetBringItsListing`, `TestMailIsNotClearedWhileABusyNetworksListingsAreFetched`, `TestALongFetchIsHeardToItsEndUnderChurn`,
`TestSilentLiarsKeepUnlistedMailStaleOnlyBriefly`, `TestARepeatedFetchDoesNotHoldUpThatOfANewGap`; and `TestOnlyAPeersOwnPassGetsPastAFullHouse` in `internal/node/link`.

**Cost.** A shrinking share of unlisted mail is `stale`, and teaches no sender, for as long as the fetch takes: days, for a new node in the busiest network. Each slow liar among the witnesses can add 16 s.
It stays so while 64 lying members hold the places for passes and guests at half of the members. There is a new greeting, `tlyQ`; an older member hangs up, and is asked as by a guest. Undecided hashes take up to 8 MiB.
Fetching first the part that a lookup needs would not help: nearly every letter has new keys, and none can wait for 199 answers.

**Then** [summaries under heads](../past-listings.md) replaced the poll, and `TestMailIsNotClearedOfWhatOnlyAbsentMembersRemember` passes: the node knows what it lacks.

**Still open** behind an epoch with no heads (`TestMailIsNotClearedOfWhatOnlyAbsentMembersRememberFromBeforeAnOutage`, marked). Of nine others, four that have a listing are down, and five answer without it. The node sees just the same if nothing was listed, and three liars are silent while one member is down.
So it must either clear the first, or in the second keep all unlisted mail `stale` for a week. Witnesses that said whether they have gaps themselves would not settle it, since after an outage all have.

**Found by** reading the code; the second half by a review of the fix.
