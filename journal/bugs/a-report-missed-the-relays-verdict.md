# A report missed the relay's verdict (F29, F30)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A user's own letter was reported (F29), and so was allowed mail that had its sender's `X-Spam-Tallyfold` (F30).

**Cause.** Only `allowed` was tested for, and two fields that differed cancelled each other.

**Fix.** The topmost field is the relay's, and `reason=own` spares a message too.

**Test.** `TestMailThatCameAsKnownOrAllowedIsNotReported`.

**Cost.** None.
