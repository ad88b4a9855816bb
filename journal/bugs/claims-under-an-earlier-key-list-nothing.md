# Claims under a member's earlier key list nothing (J111)

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it shows.** Three of seven save a claim, and one of them runs `rekey`. Seventeen epochs later a fourth saves a copy. All nodes deny the item.

**Cause.** `outlivesKey` keeps such a claim out of proofs after 13 epochs, since its key may be anyone's. That stood only as a limit in the window's page.

**No fix was tried.** A unit test showed that jurors accept the claim once the new key has renewed it. So a fix needs no new protocol, but a holder must get its old claims back and renew them, as it does some stamps. That cannot help one that has left.

**Test,** expected to fail: `TestAClaimListsLongAfterItsHolderHasChangedItsKey`. Its control is `TestAClaimListsSoonAfterItsHolderHasChangedItsKey`.
