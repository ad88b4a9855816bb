# The old regression seeds guarded nothing (L44)

**How it showed.** Seven seeds were kept for the accidents that they once met. Since [the second protocol](../lab-second.md#one-range-of-seeds) they meet others.

**Fix.** Each accident has a test that sets it up, and a planted bug with which that test must fail. The seeds stay, as random runs. None of the accidents had come back.

| seed | test |
|---|---|
| 56 | `TestAnEmptyDiskAndASlowClockDoNotTakeTheEpochBack`, `TestAPeerThatStartedWithAFastClockIsCurrentOnceThatIsPutRight` |
| 102783, 109106 | `TestAPeerThatHearsTwoMinoritiesInTurnIsStale` |
| 103001 | `TestSlowLiarsInACutDoNotDelayCatchingUp` |
| 111324 | `TestAReportThatLiarsSwallowOutlivesItsHoldersDisk` |
| 105039 | `TestAHolderWithNoHonestPathIsCounted`, which was there already |
| 105651 | none: votes no longer take paths, but go on a link to the proposer |

**Cost.** Five more planted bugs, of about 20 s of a core each.

**Found by** a review of changed tests.
