# After ten times the capacity, new mail waits behind the old (L4): open

**Test:** `TestPromiseOneReturnsAfterTenTimesTheCapacity`, in `internal/lab/sim`, is **expected to fail**.

**How it showed.** 12 slow peers got 2,400 campaigns a second for 20 s. An item that came 15 s after the relief had a count of 4, not 8, two epochs later.

**Cause.** The overload is 200 s of work for these machines. Provers and jurors go on with it until its epochs close, four epochs later.

**What was tried.** With [the fix for late batches](bug-late-batches-multiplied.md) alone, the test passed. But jurors now refuse checkpoints while
an ordinary item has waited 9 s for its listing, so that nobody denies it. During the backlog that is always so. New items are
listed and counted in time, but every peer answers `stale` for about 13 s beyond the two epochs that the promise allows.

**Why it is left.** That answer is true: the list lacks thousands of popular items. To vouch for it would bring back a wrong answer,
and to list them takes more than the hardware has. Giving up on an item after two epochs would end the staleness, and lose listings after a long cut.

**Found by** an outside review of `2365766`.
