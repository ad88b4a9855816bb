# The DNS list counted and flagged the digest of empty mail (M90)

**Found by** a tester, on real processes.

**How it showed.** After four relays had asked for it under `seen`, the Pyzor digest that all empty mail has was `127.0.0.2`.

**Cause.** Only the Pyzor port knew that digest.

**Fix.** Both ports now leave out `inlet.EmptyMail`.

**Test.** `TestTheDigestOfEmptyMailIsNeverCountedOrFlagged` in `internal/mail/dnslist`.
