# Two tests pass only at their own moments (U46): open

**Found by** a model that audited the fault tests, and had not written them. Both still show under protocol 7.

**How it shows.** Without its wait for the item's whole home, `TestANewcomersReportCountsInAnEpochThatItsVersionMissed` gets a tally with the right holder, but no majority.
Without the line that pins its faults, `TestRestartsInTurnAreNoOutage` has outages of 105.5 and 97.3 s, where it allows 105 and 95. Neither gives a wrong answer.

**The tally is fixed.** A member that got the version first sent its summary to mates that ignored it, and waited 3 s to send another. So eight of eleven were catching up until the question had ended.
It now asks again about half a second after a mate's own first summary. That costs a second summary if the first one's answer takes longer. The test asks at its first moment again.

**The outages have no marked test.** They miss by seconds, so any change of timing could make one pass with nothing fixed.
