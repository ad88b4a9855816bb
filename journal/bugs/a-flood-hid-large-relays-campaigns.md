# A small flood kept a campaign of large relays from being proved (L10)

**Test:** `TestAFloodKeepsNoCampaignOfLargeRelaysFromTheProver`, in `internal/core/member`.

**How it showed.** Liars filled the room that a member has for anyone's reports, which took 6 MiB. Four large, honest relays then
held a campaign. The member stored their reports, and never told its prover. Every member can be filled alike, so the campaign would never be listed.

**Cause.** To [save memory](liars-filled-a-members-memory.md), the prover was not told of items whose holders all had over twice the mean.
That began when the common room was full, long before memory was short, and a large relay cannot be told from a flooder.

**Fix.** The rule is gone. What the prover keeps is reckoned with the rest of the member's memory, so the bound holds without it.

**Cost.** Junk with just enough holders takes over three times the memory of its reports, so liars make memory tight sooner.

**Found by** a review of the fix for N47.
