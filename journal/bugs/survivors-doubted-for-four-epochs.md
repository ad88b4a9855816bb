# The survivors of an exodus doubted for four epochs more

**Found by** a design review, which saw that `TestNetworkOutlivesItsFounders` had been given operators to help it recover; and by the script for O16.

**How it showed.** Half of the members go for good. With no operator's word the authorities drop only a third (R16), so some absent members stay on the roster. The survivors then said `stale` of unlisted mail for four epochs into that version, or eight after a reseed.

**Cause.** A peer that has had no news for three epochs is unsound, since a version that it has missed may have dropped it (A60). That was treated as a lost disk. With every member present one head ends it, but not with any away.

**Fix.** Such a peer has lost nothing, and its only fear is a later version. None can be in force in its own version's first epoch. So a peer that is in touch and at work in that epoch is sound again.

**Rejected.** Allowing any later epoch lets six peers that missed the next version deny what it lists: `TestPeersThatMeetAfterTheirVersionsFirstEpochDenyNothingThatTheNextLists` then fails. So A60 stays, for a cut that heals at any other time.

**Tests.** `TestTheRestAreReadyInTheFirstEpochAfterAnExodusThoughSomeStayAway` (ambush), and `TestNetworkOutlivesItsFounders` (e2e/growth), which again has no operator.

**How long it now takes.** In virtual time, with 10 left of 20 and epochs of 6 s, all were ready 0.45 to 1.5 s into the version in 30 runs. With twenty messages a second waiting from the outage it was 0.6 to 2.75 s in ten, and 0.45 to 2.2 s if all of the absent were dropped. The rest of the wait is the listing of that backlog.
On real processes, with five cores of an overfull machine, it took 0.9, 0.7 and 0.5 of the one epoch that the test allows. A run on four such cores, from before this fix and with the operators' word, missed that limit: jurors gave no pulse for 5 s while they listed 1,300 entries.

**In the plane of streams** the survivors deny as soon, but are ready only five epochs into the version. So the first of those tests fails under that build tag.
