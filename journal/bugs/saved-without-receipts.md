# `wait=saved` said `saved` of a report that no member had (D1, S13)

**How it showed.** A relay had one fingerprint in two epochs running, as in any long campaign. With every other peer down,
the second delivery was called saved within 30 ms. Once its sender was killed, the item had no holders in the second epoch of that report.

**Cause.** The API asked the peer for any report that counts in this epoch. The peer prefers one that is saved, and so gave
the report of the epoch before, which ends an epoch sooner.

**Fix.** A sighting takes its state only from a report that counts in all the epochs in which the sighting does: one dated no earlier than its
evidence, and no later than its first epoch. The second bound matters too: a delivery in the next epoch, made while this call waits, does not count in this one.

**Tests.** `TestARepeatInTheNextEpochIsNotSavedWithoutReceipts` (`internal/node`), `TestWaitSavedWaitsForThisReport` (`internal/lab/ambush`).

**Cost.** A repeat in a new epoch now waits for its own receipts, as a first delivery does.

**Attacked.** The first bound held. No test of the API failed without the second, so `TestASightingIsSavedOnlyByAReportThatCountsInAllItsEpochs` is new. [Another peer's log](another-peers-data.md) gave the same false `saved`.

**Found by** a review of `2365766`.
