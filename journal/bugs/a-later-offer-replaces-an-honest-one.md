# A later offer replaces an honest one (V6): open

**Found by** a model that reviewed the design, and had not written the code.

**How it shows.** A member offers a juror a recount, and a liar then offers the same. When it is proposed, the juror asks only the liar, who sends nothing.
By reading, the recount then waits for another juror's copy or the member's next offer, which can be most of an epoch away. It has not been shown on real processes.

**Cause.** `Juror.TakeOffer` keeps one offer for each item, from any origin.

**Not tried.** Keep a few origins, and ask them in turn.

**Expected to fail:** `TestALaterOfferDoesNotKeepAnEarlierOneFromBeingRequested` (internal/core/juror).
