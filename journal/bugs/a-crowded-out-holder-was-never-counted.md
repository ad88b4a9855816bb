# A holder that was crowded out of its home was told `saved`, and never counted (S5)

**Narrowed.** `TestAnItemIsStoredThoughAllItsHoldersAreCrowdedOutAndMemoryIsTight` in `internal/core/member` is expected to fail.

**Tests:** `TestAnItemIsListedThoughItsCrowdedOutHoldersComeInTurn`, `TestAHolderIsNotCrowdedOut`, `TestAnItemIsListedThoughMostOfItsHoldersAreCrowdedOut`, `TestAHolderThatIsCrowdedOutOfBothKeepersIsCounted` and `TestReplaysUseUpNoFallback` in `internal/lab/ambush`; `TestCrowdedOutHoldersAreCountedTogetherThoughMemoryIsTight`, `TestLiarsCannotFillMemoryWithGuests` and `TestGuestsMakeUpWhatAListingNeedsAndNoMore` in `internal/core/member`.

**How it showed.** One liar filled a committee's common room, and a spammer mailed one relay 2,400 messages with that home. The relay's report of the next campaign was refused there, saved at a fallback, and never met the others.

**Cause.** A full member refused every report of a holder that had used up its room, whatever the item.

**Fix.** The twin has a room of its own for each holder, but a spammer can choose mail that fills both. So each report that came within its holder's room now makes room for one more of the same item (`member/limits.go`).
A refused report comes again, by a retry, a round, or from the fallback that saved it, and is then taken beside the others.

**On the way.** One doubled room for home and twin let liars' replays at the twin crowd out what is at home, which `TestAFullMemberStillStoresALargeRelaysReports` caught.
To take any report of an item with fewer than `need` holders would let liars store `need` times as much, which is 206 at 400,000 peers.

**What is left, and why no rule ends it.** Once memory is tight, an item stays unlisted if all its holders are crowded out at both keepers; where `need` is over 8, if over half are.
Such an item is the same bytes as one that liars hold, alone or with one that has room. A member must keep each report until the item's others come, which may be two epochs later, and it cannot tell for which they will.
333 liars, each within the rate that a node takes, make 200 million reports in that time, and can choose items of one home and twin. That is 8 GB at 40 bytes each. So bounded memory refuses some, and liars' and flooded relays' alike.

**Cost.** Beyond the common room, liars can have a member store about four times as much by paths and shares: twice for the twin, and twice for guests. Guests can make that `need` times, and at most 8, in place of twice. Once memory is tight, rooms shrink as it fills, so liars who bring guests shrink them further. Guests in mates' batches fall under the bounds on batches.

**Attacked.** Three crowded-out holders of four came one by one, after the fourth. Every member took the same guest, two reports were saved at a fallback, and the item was never listed. So until memory is tight, an item now has room for `need` reports, or 8.
With tight memory the same still happened, since guests were held to one for one, lest they fill the rest. But the rooms shrink with what is left, which bounds guests too. So where `need` is 8 at most, one holder with room is now enough.

**Found by** a review of `2365766`.

## Larger rooms while memory is tight, tried and left out (S5, U15)

A tight member prices each report as the dearest that liars can make, about seven times a plain one. We tried two kinder rules, among 200 peers. Both passed the marked tests, in which the liars had stopped once memory was tight. Then we let a third go on, with guests:

| a holder's room | memory taken | a large relay's 2,280 reports | a flooded campaign's 4 |
|---|--:|--:|--:|
| as it is | 1,179 MiB | 583 | 0 |
| whole, until half of the rest has gone | 1,180 MiB | 581 | 0 |
| priced by plain reports | 1,264 MiB | 640 | 0 |

Liars take whatever a large relay is given, until the rooms are as small as before. Both rules also failed `TestAFloodMakesNoRoomForGuestsOnceMemoryIsTight`. The marked tests now have those liars.

Rooms in bytes were not built: with claims, liars can make an honest relay's reports dear, by claiming its items. Nor was an index on disk, which would move the bound there.
