# `verify` called a true receipt of protocol 2 false (D21)

**Found by** a tester who attacked the fix for R51, on real processes.

**How it showed.** It said that a signature on the receipt was false.

**Cause.** Receipts now sign the roster version, and an exported one does not say which form it has.

**Fix.** If the signatures are true of the old form, it says that the receipt is of another protocol. It still does not pass it, since that form is not bound to a roster.

**Cost.** None.

**Test.** `TestAReceiptOfProtocol2IsNotCalledFalse` in `internal/verify`.
