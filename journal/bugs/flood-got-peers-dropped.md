# A stranger's flood got honest peers dropped (R16, R43)

Tests: `service.TestAFloodClosesItsOwnConnections`, `TestNobodyIsAbsentWhileTheDoorClosesConnections`. **Still open:** `registry.TestACutDoesNotHandTheRosterToTheLiars`.

**How it showed.** In a flood of idle connections, peers 300 ms away never finished a check-in, and were dropped. Near ones kept the absence clock going.

**Cause.** The door closed its oldest connection, whoever had it, and that time counted as the peers' absence.

**Fix.** Connections wait in lines, by their network and by whether they have sent anything, and the longest line loses one. The absence clock stops for any poll in which the door closed one, or failed to accept.
The first case, rerun at 7,500 connections a second: the far peers had 45 check-ins answered and none failed (at 10,000 it had been none and 54), and nobody was dropped.
That run depended on the machine's speed, so it is replaced by the two tests above, which put a whole flood between a peer's handshake and its check-in.

**What remains.** A cut of three days that spares the liars and one honest peer still drops the rest. It looks the same as an exodus, from which a network must recover by itself.
Stopping the clock at two fifths would pass the test, and still leave 100 liars of 121. No threshold will do: a cut that spares 100 liars and 50 honest peers of 300 looks in every way like an exodus of half, which must end in the same drops.

**Left to try.** That holds only of a cut between the members too. Those who are cut off from the authorities alone could have neighbours carry their signed check-ins.
One honest member that gets through would then speak for all, and if none does, the clock already stops.

**Attacked.** The fix held, but a stranger who kept the door full put off every drop, and so the recovery from an exodus (R43: `service.TestAStrangerCannotPutOffTheRecoveryFromAnExodus`).
Stopping the clock only for peers of the networks that lose connections would not stop a stranger who has many. So an authority in a flood dials every member, and counts that time against those whose ports take no connection.
It asks for no handshake, which a flood at the member could spoil. The rule for an authority that is cut off holds here too (`registry.TestARollThatReachesFewDropsNobody`).

**Cost.** In a flood, one connection to each member every nine hours. A peer that has gone, and at whose address something else listens, is not dropped until the flood ends.

**Found by** a tester of the authorities, on real processes; R43 by a review of its fix.
