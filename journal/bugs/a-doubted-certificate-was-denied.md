# The certificate of a doubted item was denied, and not as stale (A25)

**How it showed.** A node whose lookup of an item said `stale` answered a request for its certificate with 404, "not on this node's list", and `"stale": false`.

**Cause.** That call went by the node's standing, and not by the list's doubt.

**Fix.** The refusal says that the list may lack the item, and is stale.

**Test.** The row "certificate, in doubt" of the API's `TestCalls`.

**Cost.** None.

**Found by** a review of the fix for A10.
