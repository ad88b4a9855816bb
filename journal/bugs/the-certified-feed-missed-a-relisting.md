# `/v1/certified` missed a campaign that was listed again as its entry expired (C404)

**Fixed.** **Found by** a model that had not written the code, on real processes.

**How it showed.** Further copies came in a listing's last seconds. The item left `/v1/popular`, and lookups called it `certified` for the rest of the new entry's lease. A client that followed `/v1/certified` was never told.

**Cause.** An item was given to that feed when a held entry raised its status. This one raised nothing, since the old entry was still there, and the expiry told nobody.

**Fix.** When an expiry or a withdrawal lowers what is shown, an item with a higher held entry is given too. That costs one more lookup for each item that leaves the list.

**Test.** `list.TestAHeldEntryIsAwaitedOnceTheShownOneHasGone`.
