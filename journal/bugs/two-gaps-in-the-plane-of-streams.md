# The plane of streams mends no wiped committee, and floods grow its heap (J210, M210)

**Both are mended.** They were only under the build tag `streams`. [The switch](../the-switch.md) has an entry of its own.

**Found by** a model that ported the old plane's tests, and had not written the new one.

**J210** is [mended](../vouching.md#a-committee-that-has-lost-most-of-its-disks-j210) for one committee at a time. That left J220 and J221. When most of a committee lose their disks, its items' tallies are stale for a window, though every report is back. The old plane signs again within two epochs, since the twin vouches for the home.
By reading: a member's statement falls only to what half of its own committee state, and a tally needs half of each of the item's six choices. So a wiped committee also costs the tallies of items whose home and twin are intact.

**M210** is [mended](../junk.md#memory-m210). Seven lying mates give one member of 1,000 true claims for eleven minutes. It stores 6.8 million, and its heap is then 1,112 MiB. The old plane's test allowed 1,280 MiB; this one allows 300.
The rows of the three open shelves are in memory, and the liars' allowances grew with the plan.

## Simulations that fail under the tag

Of the 114 tests of `internal/lab/sim` at `d89f7dc3`, 97 pass under `-tags streams`, 12 fail, and 5 have no verdict. None of the 12 is marked for this.
Those that print the checker's totals show no false listing and no lost report. Causes are given only where they were traced.

| test | how it fails |
|---|---|
| `TestFullMachinesRecoverFromACut` | 460 of 1,151 items are late. It was 26 at `742f90e6`, so a later change made it worse. [The ports' record](../ported-tests.md#the-liars-the-simulator-and-the-planted-bugs-under-streams) has what was tried. It [passes now](../overload-in-streams.md) |
| `TestOverfullMachinesRecoverFromACut` | 956 are late. This is L130, which is marked only in the old plane |
| `TestBusyMachinesGetThroughTwoRosterChanges` | 54 of 1,160 items are late, and one count. It [passes now](../overload-in-streams.md) |
| `TestPromiseOneReturnsAfterTenTimesTheCapacity` | all twelve peers are still stale when items fall due after the relief. It [passes now](../overload-in-streams.md) |
| `TestAFloodOfClaimsLeavesSlowPeersCurrent` | on thin lines, some listings do not last for an unbroken epoch |
| `TestMailThatCameEarlyInALongCutCountsWithALaterCopy` | no fault of the plane: [the test held by luck](../ported-tests.md#the-keepers-scenes), in both |
| `TestFullLinesGoOnListingWhileLiarsMisstateThePace` | in one case, a listing took 11.0 s an epoch after the relief. It [passes now](../overload-in-streams.md) |
| `TestABurstOfCampaignsIsPushedBack` | one sampled report of 59 is saved too late. It [passes now](../overload-in-streams.md) |
| `TestAJuryIsNarrowAgainSoonAfterACut` | one ballot is still wide 8 s after the heal. It passes at `65ff7c7f`. It [passes now](../overload-in-streams.md) |
| `TestOverloadedMachinesGoOnListing` | no queue drops anything, and the test needs one that does. It passed earlier. It [passes now](../overload-in-streams.md) |
| `TestTheSeedWithOneSoundWitnessTooFew`, `TestTheSeedWithTwoSurroundedPeers` | these seeds no longer show U19 and N51, which are not mended |

Five were ended while 26 ran at once, and the machine was short of memory: `TestWhatBrokeTheBaselineKeepsEveryPromise`, `TestAFullMachineStaysCurrent`, `TestARosterChangeMakesNoBurstOfWork`, `TestTheSeedWithAFloodOnThinLines` and `TestEveryKindOfJunkReachesTheNetwork`.
The last three had 7 to 9 GB each. Their memory in the old plane was not measured, so this may be M210.

The planted bugs of `streams.toml` were each seen caught once, on the commits up to `70cfddbf`, and not all together since. On real processes, `TestCheckerCatchesPlantedBugs` catches nine of its ten under the tag, and so fails. "A restart forgets the log" leaves the shelves alone. It should also take `s.loadIndex` out of `shelf.Open`, which has not been tried.
