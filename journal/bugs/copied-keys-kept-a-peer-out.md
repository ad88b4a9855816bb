# A liar kept a dropped peer from returning (R18)

Tests: `service.TestALiarCannotKeepADroppedPeerFromReturning`, `TestALiarCannotTakeAnothersCard`, `sig.TestPossession`.

**How it showed.** A liar changed to a card with the dropped peer's vote key and its public proof of possession. We then found that it could as well change to the peer's whole card, or an applicant's.

**Cause.** Neither proof said whom it was for.

**Fix.** The proof of possession covers the owner's Ed25519 key. A request to rekey carries the new key's signature over the old.

**Cost.** Cards must be made again, and the proof is no longer the standard's `PopProve` to the letter.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
