# One `clear` by a busy authority makes every follower stale (C10)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** Five members served 60 followers. An authority that asked for 500 messages cleared one more, and all 60 were stale for 7 to 9 s. When four authorities each gave 560 new ones, 64 followers were stale for over 40 s.

**Cause.** Each change is a whole plea, here of 170 kB. After half a second a node asks every link that offers it. A host's guests share 1 MiB/s, and heartbeats wait behind the copies.

**Fix.** A host sends a follower 12 KiB, and then waits to be asked for more, so no heartbeat waits behind more than that for each guest. A node asks one more neighbour at a time, and a follower asks none while pieces keep coming, for up to 4 s. Followers first ask a host that they have drawn by lot: otherwise all would ask the one that has the plea first.

**Tests.** `TestAPleaThatIsSlowToComeIsNotFetchedFromEveryNeighbour`, `TestALargePleaHoldsUpNoFollowersHeartbeats` (internal/clearing).

**Cost.** Two new frames. A liar that is asked first holds a plea up for 1 s, where it was 0.5 s, and a lying host that sends pieces slowly for 5 s. A follower needs a round trip for each piece.
