# A pause of over two minutes closed connections with mail in them (D94)

**Found by** a tester, on real processes.

**How it showed.** A node was paused for 130 s, with epochs of five minutes. Six of the 60 letters that came meanwhile were never reported. They had been delivered as `unavailable`, but the guide says that such mail counts.

**Cause.** The API gave a connection two minutes for its next request. That ran out in the pause, so the node closed the milter's open connections without reading them.

**Fix.** The limit is two minutes and two epochs.

**What failed.** With no limit on idle connections alone, one letter of 60 was still lost in three runs of four. A connection that has had no request yet is not idle to `net/http`.

**Cost.** An admitted client that never finishes a request keeps its place for twelve minutes, not two. Idle clients and strangers give way as before.

**Test.** `TestAConnectionIsServedAfterAPauseOfAnEpoch`, in `internal/node`.
