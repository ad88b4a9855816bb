# Refusals kept a node full, and new mail out (L132)

**Found by** a model that checked the changed tests, and had not written the change.

**How it showed.** Two simulated overloads passed only because the lab's relay had been changed to try refused mail apart from new mail. With the relay of 32c8f12, slow nodes listed 1,031 items where 1,228 were needed. Two epochs after ten times their capacity, they denied new campaigns.

**Cause.** A node took or refused a batch whole. That relay puts refused mail at the back of its one queue, so new mail was refused with it, and each holder took another part of the backlog. To save CPU, a node also refused large batches unread, and so never saw the new mail in them.

**Fix.** A node reads every batch, in one pass. It counts the light new mail in one that it refuses, takes refused mail in the order of its first offer, and slows a hasty relay by answering later. The lab's relay is that of 32c8f12 again. [Refusing any relay](../refusing-any-relay.md) has the options.

**Tests.** `TestPromiseOneReturnsAfterTenTimesTheCapacity`, `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity` (`internal/lab/sim`); `TestBatchesLeaveALineInTheOrderOfTheirFirstComing` (`internal/core/flow`).

**Cost.** A 429 can take 4 s. Mail that is counted before it is confirmed may be reported again in a later epoch. The simulator has [a new price](../ported-tests.md). A relay that offers nothing new until its oldest batch is taken still keeps its own new mail waiting.
