# Flooders who claimed an item first buried it (A120)

**Test:** `TestQuietHoldersTakeAnItemOutOfTheJunksQueue`, in `internal/core/prover`.

**How it showed.** During a flood of claims, four flooders claimed a campaign some seconds before any honest relay had it. Its members then never offered the jury its honest holders.
We showed this on one member, and not in a network.

**Cause.** The jury does not hear a proof of flooders, so its retry waits in the member's queue with the junk. It was priced by the holders that it had then, and an item in a queue was never looked at again.

**Fix.** A new holder has a waiting item looked at again, and it takes a second place by its new price.

**Found by** reading the prover.
