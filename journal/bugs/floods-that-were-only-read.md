# Floods that were known only by reading, or from early protocols (U47, U14, U15, U16, U32)

**Found by** a model that read the journal for what the known issues lacked. We then staged each under protocol 7.

| | what was feared | what happened | test |
|---|---|---|---|
| U47, once part of U7 | A stalled jury leaves a proved item denied | So it does, past the deadline, if the holders are loud | `TestAStalledJuryDoesNotHaveAnItemOfLoudHoldersDenied`, expected to fail |
| U14 | Names that are loud for part of a jury make all stale | Not shown. With eleven of the first twelve ranks lying, three committees were stuck at 24 s, and no longer at 32 s. Two other scenes, with the first ranks flooded, made nobody stale either | `TestAStreamInSuchNamesMakesNobodyStaleThoughMostFirstRanksLie` |
| U15 | Two members compare tiny batches without end | They became level with 49,152 of them, of which one lacked 40,960. That has no limit on batches in it | `TestSetsBecomeEqualHoweverManyThingsThereAre` |
| U15 | Liars crowd out a large relay's reports | So they do, once memory is tight. [Larger rooms](a-crowded-out-holder-was-never-counted.md) did not help | `TestALargeRelaysReportsAreStoredThoughMemoryIsTight`, expected to fail |
| U16 | A juror's cases grow without bound | They have long been bounded | `TestCasesAreBounded` |
| U16 | An aimed flood holds a committee's items up for over 35 s | Among 15,000, two items took up to 15.9 s, of the 600 allowed | `TestAFloodThatIsAimedAtACommitteeHoldsItsItemsUpOnlyBriefly` |
| U32 | Liars who claim an item delay it by 16 s | It took 6.5 s, against 1.4 s, of the 60 allowed. Jurors now choose the holders | `TestLiarsCannotLendARealItemTheirLoudness` |

**Why U47 stays.** An item with loud holders is the same bytes as junk (N25). If jurors waited for it, liars could make every node stale with more junk than a jury can list.

We tried [appeals](a-jury-that-stalled-below-the-bar-never-showed.md) for such items. A juror kept its oldest loud cases, appealed for one that had waited 6 s, and voted for no pulse until that was listed.
At first each new jury let denials through, so a juror also handed its appeal to the next. In the test's scene, where an honest jury lists the item within 20 s, the six honest nodes said this from its deadline on:

| junk, in times the planned rate | liars refuse only proposals with the item | they refuse every loud proposal too |
|--:|---|---|
| 1.7 and 3.3 | `stale` | `not_popular` |
| 10, as in the test | `not_popular` | `not_popular` |

Junk that sinks with the item uses up the appeals, and it costs liars nothing to sink more. So we took the change out.
Nor may nodes say `stale` because a loud item waits while a sixth of the jurors are away: a third of liars can stage just that, with half of them silent.

**U14, tried again.** We played six more scenes of 50 s among 102 members, with 4, 8 or 11 of the first twelve ranks lying, a stream of 5 to 10 items a second, and 160 to 1,280 of junk. Sampled each second, no honest peer was ever stale.
It has never been seen, so it has left the known issues. That is no proof that it cannot happen.
