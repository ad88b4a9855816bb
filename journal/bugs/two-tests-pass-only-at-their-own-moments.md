# Two tests pass only at their own moments (U46)

**Found by** a model that audited the fault tests, and had not written them.

**How it shows.** Without its wait for the item's whole home, `TestANewcomersReportCountsInAnEpochThatItsVersionMissed` gets a tally with the right holder, but no majority.
Without the line that pins its faults, `TestRestartsInTurnAreNoOutage` has outages of 105.5 and 97.3 s, where it allows 105 and 95. Neither gives a wrong answer.

**The tally is fixed.** A member that got the version first sent its summary to mates that ignored it, and waited 3 s to send another. So eight of eleven were catching up until the question had ended.
It now asks again about half a second after a mate's own first summary. That costs a second summary if the first one's answer takes longer. The test asks at its first moment again.

**The outages are no fault of the node.** Such a one ends when all that could have been lost has expired, at the start of an epoch, and no sooner end is safe. Unpinned, it began sooner and so was longer.
`TestAnOutageEndsOnceAllThatItCouldHaveLostHasExpired` begins one at nine points of an epoch, and wants denials within 3 s of that start. It passed at once, and the pinned test stays.
