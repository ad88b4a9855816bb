# A cut that moved ended `stale` (S280)

**Fixed.** **Found by** [a soak](../long-soak-fourth.md), and in another form by a model that had not written the code, among seven real nodes.

**How it showed.** What a node sent to four of its six neighbours was lost, and then what it sent to four others. It never had over two working links, yet answered `not_popular` for up to 1.9 s. In the soak, a roster version gave a cut-off peer neighbours that it had heard until just before.

**Cause.** A peer is connected if most of its links worked at one moment. Any heartbeat counted as a sign of that, even one that only repeated an old echo. And a moment from before the version counted for the new neighbours.

**Fix.** A link has worked from when a new echo first came, until the peer sent what was last echoed. Both ends of that span are safe in either direction. If the neighbours change during a cut, only a later moment ends it.

**A fix that would not do,** on paper: to renew the old times only when an echo advances. A link's last new echo comes up to a second after it is cut, and so would overlap the first of a link that has just come back.

**Cost.** After a cut in which no link was reset, a peer needs one more exchange of heartbeats to be current, which is up to a second.

**What remains.** A gap of under 2 s is no cut. A peer whose links fail in turn, each for less than that, stays current. It does get every head and update.

**Tests.** `TestAPeerStaysStaleAsAOneWayCutMoves` and `TestAPeerThatIsCutOffUnderTwoVersionsStaysStale`.
