# One liar spoiled a receipt for offline checking (A9)

**Test:** `TestAReceiptThatAHolderAcceptsPassesOffline`, in `internal/verify`.

**How it showed.** `the holder calls the report saved, and the verifier says: no batch has a leaf 1024 of 1025`.

**Cause.** Nobody signs a receipt's index and number of leaves, and other pairs lead to the same root. A liar on the way could put in a pair
that the holder took, and that the verifier refused by a bound of its own.

**Fix.** The bound is in `Inclusion.Root`, which both use. So the holder refuses such a receipt, and asks again. Pairs within the bound pass at both.

**Cost.** None.

**Attacked.** It held: the holder and the verifier have no bound but the one that they share.

**Found by** a review of `2365766`.
