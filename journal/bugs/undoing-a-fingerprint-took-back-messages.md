# Undoing one fingerprint took back requests for whole messages (C1)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** A member cleared two letters, and then a hint that they share. Undoing the hint took back all three requests, and named only one.

**Cause.** An undoing deleted every request that had its key anywhere.

**Fix.** It takes back the requests that begin with its keys. Only if there is none does another key do, and then only if a single request has it. A new request likewise replaces only one that begins with the same key, so clearing a message no longer shortens a request for one of its hints.

**Tests.** `TestUndoingAFingerprintLeavesTheMessagesThatHaveIt`.

**Cost.** An ambiguous undoing is refused.
