# The pace

**The problem.** Nothing told a holder how much the network could carry. Each went by its own ticks and receipts, and a dozen rules corrected that.
Offered 1,000 fingerprints a second, 64 peers listed at 39% of their best rate. At 300, 61% of popular items were never listed, and no status said so.

**The choice.** Each heartbeat says what its sender can afford, and a holder goes by its neighbours' median. [core.md](../docs/core.md#when-there-is-too-much-to-do) has the rules.
Earnings, earned retries, the reporter's window and congestion are gone.
