# A copy from an outage was cleared narrowly (F45)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A newsletter came as `unavailable`, and a filter rewrote its link. `clear` of that copy confirmed, and the newsletter was still refused.

**Cause.** A header with no key passed for one that showed the links unchanged.

**Fix.** Delivered mail whose header has no key is cleared by its words.

**Test.** `TestACopyThatCameInAnOutageIsClearedWidely`.

**Cost.** Such a clearing covers a phishing copy too.
