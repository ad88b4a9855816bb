# A second gateway's stamp passed for a repeat (Y1, Y3)

**How it showed.** A relay that was cut off called a stamp `saved`, since one from another gateway was. And of two such late stamps it renewed only the first. Items stayed a source short, and unlisted.

**Cause.** The state of a report was that of its item's first. All renewals had one source in the indexes.

**Fix.** A stamp is pending while its own source has no receipt. Renewals are told apart by their originals' sources.

**Tests.** `TestLateStampsOfTwoSourcesAreBothRenewed`, `TestASecondSourcesStampIsPendingUntilItHasItsOwnReceipt` (`internal/lab/ambush`); `TestAStampIsNotSavedByAnotherSourcesReceipt` (`internal/node/api`).

**Cost.** A renewal is not shared ahead of its batch.

**Found by** a model that checked a record of requests, and had not written the code.
