# Liars alone reached the bar (Q1, Q2)

**Found by** a model that tested the guards against liars, and had not written them.

**How it showed.** Two of seven claimed an item, and were twice replaced by two more who did: it was `popular`. With `sample=4`, four of twelve made 8 of 2,000 items `popular`. In a test, newcomers met the lower bar of the epoch before they joined.

**Cause.** The bar allowed for the liars of two rosters, though claims linger over more. It was cut down to the number of peers, which a lucky estimate reaches. And a proof could name a holder that its epoch's bar did not allow for.

**Fix.** `Bar` takes the whole span of versions, and adds up who can have left or joined in it. It is cut only where liars cannot fill a sample. `init` says so if no count can reach it. A proof may have no claim of a peer that joined after its epoch.

**Tests.** `TestLiarsWhoChangeSeatsTwiceStayBelowTheBar`, `TestLiarsCannotReachTheBarWithASmallSample`, `TestNewcomersCannotBackdateClaimsToALowerBar` (internal/rules).

**Cost.** For 13 epochs after several large swaps the bar can be above the honest members, and true campaigns are then only `reported`. With a very small sample they always are.
