# One `clear` by a busy authority makes every follower stale (C10): open

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** Five members served 60 followers. An authority that asked for 500 messages cleared one more, and all 60 were stale for 7 to 9 s. When four authorities each gave 560 new ones, 64 followers were stale for over 40 s.

**Cause.** Each change is a whole plea, here of 170 kB. After half a second a node asks every link that offers it. A host's guests share 1 MiB/s, and heartbeats wait behind the copies.

**Not tried.** Ask one more host at a time, and wait longer for a large plea. Send it in pieces, behind heartbeats.

**Expected to fail:** `TestAPleaThatIsSlowToComeIsNotFetchedFromEveryNeighbour` (internal/clearing). It shows the copies, and not the staleness that follows from them.
