# Receipts of 2 MiB filled a holder's disk (A14, K8)

**Tests:** `TestACommitteeOfLiarsCannotFillAHoldersDisk` and `TestFalseReceiptsKeepNoTrueOneWaiting` in `internal/lab/ambush`;
`TestAReceiptHasNoMoreDigestsThanABatch` in `internal/rules`.

**How it showed.** A committee of liars answered each report with a receipt of 65,000 digests. Ten seconds of ordinary mail put 169 MiB in the holder's log.
And three false receipts that claimed 30,000 signatures each kept a true one waiting for over 2 s.

**Cause.** `ReadReceipt` took any number of digests. The bound had been there once, and was taken out because another test sent 1,000.
A false receipt was charged for every signature that it claimed, though none was checked, and all receipts share that allowance.

**Fix.** A receipt has at most 128 digests, as a batch has reports, so it is under 8 kB. It is charged for no more signatures than a committee has.

`TestALiarCannotHaveAHolderFloodItsCommittee` now names its report 128 times, not 1,000. That is the most that a holder reads, and still far over the 11 sendings that it allows.

**Cost.** None: no honest receipt is refused.

**Attacked.** It held, and its test fails without the bound. The test of a flood now also checks that the holder took the receipt.

**Found by** a review of `2365766`.
