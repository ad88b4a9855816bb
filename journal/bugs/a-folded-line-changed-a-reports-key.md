# A folded line changed the key of a spam report (F80)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** Four relays reported a spam with a line of over 998 bytes, and a fifth did not refuse it.

**Cause.** Postfix breaks such a line on its way to the mailbox, after the scan, and often within a word. `report` and `clear` read the copy as it was stored.

**Fix.** They rejoin those lines if the header's keys fit only the rejoined text. To rejoin them always would be wrong, since the sender's Postfix may have broken them. A copy whose header has no key is read as it is.

**Test.** `TestALongLineIsRejoinedOnlyIfItWasFoldedAfterTheScan`.

**Cost.** Such a copy is parsed up to four times more.
