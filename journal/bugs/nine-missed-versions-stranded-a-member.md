# Nine missed versions stranded a member (H8, U44)

**Found by** a model that checked a record against the core's promises, and had not written the code.

**How it showed.** A member was cut off while nine versions were signed offline. After the heal it heard everyone, and stayed stale until a restart.

**Cause.** Neighbours give only the next version, which they no longer kept. It asked for the whole chain only of silent ones.

**Fix.** A stale member also asks any member, every 10 s.

**Tests.** `TestAStaleMemberAsksForRostersThoughItHearsEveryNeighbour` (internal/node).

**Cost.** One more connection in 10 s from each stale member.
