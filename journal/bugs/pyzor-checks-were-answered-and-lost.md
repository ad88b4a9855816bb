# Pyzor checks were answered, and then lost (U33, E30, F48)

**Found by** a model that read the journal for faults that the known issues lacked, and tried them (U33), and a model that tested the mail connectors, and had not written them.

**How it showed.** Of 20,000 checks in 4 s, all answered 200, about 8,000 never counted. A kill lost the last ten. An allowed digest had no whitelist count until it was listed (E30).

**Cause.** A check did not wait for its sighting, and ignored a full queue. The allow list was asked only about listed items.

**Fix.** Every question that counts waits for the disk, on both ports, and is refused if that fails. A first fix spared hits and the DNS port, lest a flood switch scoring off, and so still lost those. Now only a repeat of what was saved in the same epoch is answered at once. The allow list is always asked.

**Test.** `TestAnswers` in `pyzor`, `TestAQueryWhoseSightingFindsNoRoomIsRefused`, `TestAMissWhoseSightingCannotBeSavedIsRefused`, `TestARepeatOfWhatIsOnDiskNeedsNoRoomInItsEpoch`, `TestAnItemIsAllowedThoughItIsNotListed`.

**Cost.** New digests are answered no faster than the node counts them: 6,000 in turn took 5.0 s. In `tallylab compare`, flat out, it answered 100,000 checks a second on an idle machine and counted one new digest in sixteen. On three cores of a busy one it now answers 6,200, and counts all. While a node refuses mail, a listed digest that it has yet to save in this epoch scores nothing.
