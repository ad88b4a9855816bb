# One count was over 25% out at the end of each `failures` run (N28): a fault of the audit

**Test:** `TestASliceKeepsThePromisesThroughTheThreeFailures`, in `internal/lab/sim`, now fails on any wrong count.

**How it showed.** Each slice of `failures` ended with one item miscounted. Among 3,000 peers it had 1,500 holders, and a count of 808.

**Cause.** That is the hot item, which goes to half of all peers, liars too. Liars bury it, so their stand-ins send no report, and the audit held the count to all 1,500.
Promise 1 asks for three quarters of the honest holders, who are about 1,000. So 808 was right.
Run on for 200 s, the count became 1,027 at the next recount, which comes after half an epoch. Only 1,021 of all the audited reports had been saved.

**Fix.** The audit has the checker's bounds: liars who hold an item widen the upper one alone. The node is unchanged.
The slices of 10,000 and 400,000 peers were not played again. There a count may still wait for its recount when a short run ends; `--overtime` waits for it.

**Found by** `make scale`.
