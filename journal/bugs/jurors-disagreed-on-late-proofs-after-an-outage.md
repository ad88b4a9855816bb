# After an outage jurors disagreed on late proofs, and all stayed stale for an epoch

**Fixed.** **Found by** CI's job `growth`, on real processes.

Ten of twenty peers were killed while mail went on, and twelve epochs later a version dropped eight. The survivors had heads within two seconds, but said "the list is old" until the next epoch.

**Cause.** A juror hears no late proof until its past listings are back. It judged that by its list's epoch, which stands still in an outage, so it missed nothing until its list had caught up. Late proofs that came in that second were taken by some jurors, and refused by the rest. Ballots with those sank. The jurors that held them were stuck and voted for no pulse, and the refill waits for a pulse. Only the next epoch's jury ended it.

**Fix.** A list that is two or more epochs behind the clock answers `Refilling` as it will once it has caught up. In the ambush the survivors are current after 3 seconds, and were after 6.3. Nothing changes while a list keeps up.

**Cost.** The outage's late items are all listed after the refill. Some used to slip in before it, unchecked for repeats.

**Wrong guesses.** Readiness across the hand-over, and when a peer counts as connected. With no mail, the same scene is current in under a second.

**Test.** `TestTheRestAreCurrentInTheFirstEpochAfterAnExodusThoughMailWentOn`.
