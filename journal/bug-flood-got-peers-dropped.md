# A stranger's flood got honest peers dropped (R16)

Tests: `service.TestAFloodClosesItsOwnConnections`, `TestNobodyIsAbsentWhileTheDoorClosesConnections`. **Still open:** `registry.TestACutDoesNotHandTheRosterToTheLiars`.

**How it showed.** In a flood of idle connections, peers 300 ms away never finished a check-in, and were dropped. Near ones kept the absence clock going.

**Cause.** The door closed its oldest connection, whoever had it, and that time counted as the peers' absence.

**Fix.** Connections wait in lines, by their network and by whether they have sent anything, and the longest line loses one. The absence clock stops for any poll in which the door closed one, or failed to accept.
The first case, rerun at 7,500 connections a second: the far peers had 45 check-ins answered and none failed (at 10,000 it had been none and 54), and nobody was dropped.
That run depended on the machine's speed, so it is replaced by the two tests above, which put a whole flood between a peer's handshake and its check-in.

**What remains.** A cut of three days that spares the liars and one honest peer still drops the rest. It looks the same as an exodus, from which a network must recover by itself.
Stopping the clock at two fifths would pass the test, and still leave 100 liars of 121.

**Cost.** A stranger who keeps the door full puts off every drop, and so the recovery from an exodus, for as long as it does. `authority status` says so.

**Attacked.** The fix held. Its cost is a bug of its own (R43), which is open: `service.TestAStrangerCannotPutOffTheRecoveryFromAnExodus`. Stopping the clock only for peers of the networks that lose connections would not stop a stranger who has many.
