# A stranger's flood got honest peers dropped (R16, R43)

Tests: `service.TestAFloodClosesItsOwnConnections`, `TestNobodyIsAbsentWhileTheDoorClosesConnections`. For cuts: `registry.TestACutDoesNotHandTheRosterToTheLiars`, `service.TestMembersThatOthersCanReachAreNotDropped`, `TestLiarsCannotKeepAbsenceGoingWithoutAnHonestSearch`.
For the limit on drops: `registry.TestASplitInHalvesDoesNotHandTheRosterToTheLiars`, `TestCutsInTurnDoNotHandTheRosterToTheLiars`, `TestBallotsTogetherDropNoMoreThanEachWould`.
**Still open:** `registry.TestACutLeavesLiarsAThirdOfTheRoster`.

**How it showed.** In a flood of idle connections, peers 300 ms away never finished a check-in, and were dropped. Near ones kept the absence clock going.

**Cause.** The door closed its oldest connection, whoever had it, and that time counted as the peers' absence.

**Fix.** Connections wait in lines, by their network and by whether they have sent anything, and the longest line loses one. The absence clock stops for any poll in which the door closed one, or failed to accept.
The first case, rerun at 7,500 connections a second: the far peers had 45 check-ins answered and none failed (at 10,000 it had been none and 54), and nobody was dropped.
That run depended on the machine's speed, so it is replaced by the two tests above, which put a whole flood between a peer's handshake and its check-in.

**A cut did the same.** Three days that spared the liars and one honest peer dropped the rest. The options, weighed by argument:

| option | why not alone |
|---|---|
| stop the clock under a half, not a third | a cut at the authorities' own links that spares 50 honest peers of 300 still works |
| those who are cut off give signed notes to neighbours | they cannot know who gets through, so each must tell all; and every member would do so whenever an authority is down |
| count a carried note as a check-in | worse than before: with no honest peer getting through, liars carry just enough notes to keep the clock going |
| the authority names the silent, and callers fetch their notes | whoever makes the cut lets the first hello through, and not the one with the notes |

Built: the first and the last together, and only a check-in that reports on its search keeps the clock going. With half searching, a sixth are honest searchers, and each dials 64 of at most a half.
So each silent peer is dialled by 21 honest ones in a round of check-ins, on average, at any size; where 64 or fewer are silent, by all. A note is written without waiting, like a seal, so no flood of guests withholds it.
The price: an exodus of between a half and two thirds now needs the operators, and the address of a peer that has gone is dialled about a hundred times an epoch for each authority until it is dropped.

**A split in halves still did.** A cut that parts 150 honest peers from the authorities and from the other 50, while 100 liars keep quiet about them, gives the authorities the very messages of an exodus of half.
A model that judged the known issues again stopped the clock whenever liars could be most of those who check in. No exodus of over a third then ends without operators.
We limit the number of drops instead. Of those 300, 100 go. If it was an exodus, 150 of 200 run, and the network works again by itself. If it was a cut, liars are half, and not most.
Each authority counts drops against newcomers, so cuts in turn gain nothing, and a version has no more drops than each of a quorum of its ballots. `authority absent --gone` takes the silent and the dropped out of that count. At first any version that removed more silent members did so too. A tester of this fix showed that expelling one then let a further third be dropped (J65: `TestExpellingASilentMemberMakesNoRoomForMoreDrops`).
The price: a network that shrinks by over a third through absence keeps its further dead members until its operators give that word. Without it, an exodus of half can also end up to four epochs later, since the rest doubt for so long after a long cut while any member is away (A60).
We first blamed that for a failed run of the growth test, with 20 nodes on three cores. But the code from before this change fails there at the same step.

**What remains.** Any drop of an honest member takes liars who were a third above that, and half of the roster can hold a jury. Only a vote on every drop would prevent it. Newcomers during a cut make room for more drops.

**Attacked.** The fix held, but a stranger who kept the door full put off every drop, and so the recovery from an exodus (R43: `service.TestAStrangerCannotPutOffTheRecoveryFromAnExodus`).
Stopping the clock only for peers of the networks that lose connections would not stop a stranger who has many. So an authority in a flood dials every member, and counts that time against those whose ports take no connection.
It asks for no handshake, which a flood at the member could spoil. The rule for an authority that is cut off holds here too (`registry.TestARollThatReachesFewDropsNobody`).

**Cost.** In a flood, one connection to each member every nine hours. A peer that has gone, and at whose address something else listens, is not dropped until the flood ends.

**Found by** a tester of the authorities, on real processes; R43 by a review of its fix.
