# One failed read kept an authority out of a whole version (R42)

Tests: `service.TestAPassingReadErrorCostsNoVersion`.

**How it showed.** `votes.json` could not be read at the moment when a version came. The disk got well, and the authority did not vote again. If a quorum needed it, no version came until it was restarted.

**Cause.** It opened its part in the next version only once, on taking the one before.

**Fix.** It tries again in each poll.

**Cost.** None.

**Found by** a developer who was mending or attacking the code beside it.
