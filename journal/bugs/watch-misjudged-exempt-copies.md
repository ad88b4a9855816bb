# `watch` misjudged which copies were exempt (F52, F53)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** It named a letter whose hint had been allowed (F52), and called a phishing copy cleared that was still refused (F53). By reading, it never named a copy whose allow entry was removed after its listing.

**Cause.** A stored copy was judged by other rules than a message, and only once.

**Fix.** Both go through one test for a clearing, and the key that scored a copy is matched with the allow list. `watch` asks again about the copies that it has left out.

**Tests.** `TestACopyIsExemptOnceItsMessageIsClearedOrAllowed`, `TestAClearingNamesNoCopyThatItLeavesOut`, `TestACopyIsNamedOnceItsAllowEntryIsRemoved`.

**Cost.** Those questions. Mail that came while it was allowed has no keys on record, and is never named.
