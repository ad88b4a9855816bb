# A soak seed leaves all peers stale (U45): open

**Found by** a model that ran soak seeds 1 to 500 after changing the prover. Only 88 failed, and it fails at `32c8f12` too.

**How it shows.** Among 47 peers, of which 15 lie, all 32 honest ones are stale with no excuse, some for 17 s of a minute. So two listings do not last an unbroken epoch. Nobody lacks them, and no answer is wrong.

**Cause.** Not traced, and no fix was tried.

**Expected to fail:** `TestTheSeedThatLeavesAllStaleForNoKnownReason` (internal/lab/sim).
