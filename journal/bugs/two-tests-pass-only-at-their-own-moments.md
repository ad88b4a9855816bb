# Two tests pass only at their own moments (U46): open

**Found by** a model that audited the fault tests, and had not written them. Both still show under protocol 7.

**How it shows.** Without its wait for the item's whole home, `TestANewcomersReportCountsInAnEpochThatItsVersionMissed` gets a tally with the right holder, but no majority.
Without the line that pins its faults, `TestRestartsInTurnAreNoOutage` has outages of 105.5 and 97.3 s, where it allows 105 and 95. Neither gives a wrong answer.

**Done.** `TestNoTallyIsLowWhileALateVersionReachesTheHome` now judges that early tally too, and allows it to be stale but not low.

**No marked test.** Each misses by seconds, so any change of timing could make one pass with nothing fixed.
