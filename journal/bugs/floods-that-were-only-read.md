# Floods that were known only by reading, or from early protocols (U7, U14, U15, U16, U32)

**Found by** a model that read the journal for what the known issues lacked. We then staged each under protocol 7.

| | what was feared | what happened | test |
|---|---|---|---|
| U7 | A stalled jury leaves a proved item denied | So it does, past the deadline, if the holders are loud | `TestAStalledJuryDoesNotHaveAnItemOfLoudHoldersDenied`, expected to fail |
| U14 | Names that are loud for part of a jury make all stale | Not shown. With eleven of the first twelve ranks lying, three committees were stuck at 24 s, and no longer at 32 s. Two other scenes, with the first ranks flooded, made nobody stale either | `TestAStreamInSuchNamesMakesNobodyStaleThoughMostFirstRanksLie` |
| U15 | Two members compare tiny batches without end | They became level with 49,152 of them, of which one lacked 40,960. That has no limit on batches in it | `TestSetsBecomeEqualHoweverManyThingsThereAre` |
| U15 | Liars crowd out a large relay's reports | So they do, once memory is tight. [Larger rooms](a-crowded-out-holder-was-never-counted.md) did not help | `TestALargeRelaysReportsAreStoredThoughMemoryIsTight`, expected to fail |
| U16 | A juror's cases grow without bound | They have long been bounded | `TestCasesAreBounded` |
| U16 | An aimed flood holds a committee's items up for over 35 s | Among 15,000, two items took up to 15.9 s, of the 600 allowed | `TestAFloodThatIsAimedAtACommitteeHoldsItsItemsUpOnlyBriefly` |
| U32 | Liars who claim an item delay it by 16 s | It took 6.5 s, against 1.4 s, of the 60 allowed. Jurors now choose the holders | `TestLiarsCannotLendARealItemTheirLoudness` |

**Why U7 stays.** An item with loud holders is the same bytes as junk (N25). If jurors waited for it, liars could make every node stale with more junk than a jury can list. We tried no fix.
