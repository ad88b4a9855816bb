# A client that shut its sending side got 503 (D55, D57)

**Fixed.**

**How it showed.** An observation or a tally sent with `nc -N` got 503 `context canceled` from a current node, every time.

**Cause.** Go's server cancels a request when its client's stream ends, and the waits for the disk and the network went by that.

**Fix.** They end only with their own limits, or when the node stops. Once three quarters of the places for calls are taken, further calls go by their clients as before, so that those who have left cannot hold every place.

**What failed on the way.** The first fix gave a call the server's context, which lacks the request's values. So a paused node no longer saw how long mail had waited in its socket, and counted it in a later epoch (D57, which undid part of M40's fix). A call now keeps them.

**Tests.** `TestAClientThatShutsItsSendingSideIsAnswered`, `TestACallKeepsItsRequestsValuesAndEndsOnlyWithTheServer`.

**Cost.** The call of a client that has left runs to its end, a minute at most.

**Found by** a tester, on real processes.
