# `/v1/popular` refused its own `next` (D12)

**How it showed.** After a roster dropped a scheme, a page that ended in one of that scheme's entries gave a `next` that the following call refused with 400. The list could not be copied until they lapsed.

**Cause.** The cursor was checked against the schemes in force, and entries outlast their scheme.

**Fix.** A cursor may name any scheme that the program knows.

**Test.** `TestEveryPageCanBeReadAfterASchemeIsDropped` (`internal/node/api`).

**Cost.** None.

**Attacked.** The fix was undone, and the test failed for its reason. Paging by `next`, and by a bare fingerprint, worked on real nodes.

**Found by** a review of `2365766`.
