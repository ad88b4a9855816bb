# A draft could hide a number that crashed every node for good (R3)

**How it showed.** A drafter set the next id to 2^32-1. `show` and `sign` printed what they do for a plain reseed, and honest
authorities signed. Every node then asked for 17 GB to lay the version out, and again after each restart. A first epoch with
2^53 added printed an ordinary time, since the sum overflowed, and no version could ever take effect after it.

**Cause.** Both numbers had only a lower bound, and no later version may lower either.

**Fix.** Every peer requires a member for each id that a version gives out, in version 1 too, where a founder could have done the same.
An authority refuses a start over 31 days away. Peers cannot check that, since one that was away must accept old versions.

**Tests.** `TestADraftCannotHideANextIDThatFillsEveryNodesMemory`, `TestADraftCannotStartInAnEpochThatNeverComes` (internal/cli),
`TestTheFirstRosterSkipsNoID` (internal/network/roster).

**Cost.** `--within` can be a month at most.

**Attacked.** The checks were read, and the one for skipped ids was taken out, which its test showed. It held.

**Found by** a review of `2365766`.
