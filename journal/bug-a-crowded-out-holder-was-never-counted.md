# A holder that was crowded out of its home was told `saved`, and never counted (S5)

**Tests:** `TestAHolderIsNotCrowdedOut`, `TestAnItemIsListedThoughMostOfItsHoldersAreCrowdedOut`, `TestAHolderThatIsCrowdedOutOfBothKeepersIsCounted` and `TestReplaysUseUpNoFallback` in `internal/lab/ambush`; `TestGuestsAtMostDoubleWhatIsStored` in `internal/core/member`.

**How it showed.** One liar filled a committee's common room, and a spammer mailed one relay 2,400 messages with that home. The relay's report of the next campaign was refused there, saved at a fallback, and never met the others.

**Cause.** A full member refused every report of a holder that had used up its room, whatever the item.

**Fix.** The twin has a room of its own for each holder, but a spammer can choose mail that fills both. So each report that came within its holder's room now makes room for one more of the same item (`member/limits.go`).
A refused report comes again, by a retry, a round, or from the fallback that saved it, and is then taken beside the others.

**On the way.** One doubled room for home and twin let liars' replays at the twin crowd out what is at home, which `TestAFullMemberStillStoresALargeRelaysReports` caught.
To take any report of an item with fewer than `need` holders would let liars store `need` times as much, which is 206 at 400,000 peers.

**What is left.** Each member takes one guest for each such report, and batches bring their guests together. That sufficed for three crowded-out holders of four, but is not certain beyond half. Bounded memory must refuse somebody.

**Cost.** Beyond the common room, liars can have a member store about four times as much by paths and shares: twice for the twin, and twice for guests. Guests in mates' batches fall under the bounds on batches.
