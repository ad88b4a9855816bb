# Lying neighbours made a node stale with TLS KeyUpdate records (D2)

**How it showed.** 21 liars of 64 peers each sent one node about 120 kB/s of valid KeyUpdate records. Its ticks came every 840 ms, not 50,
and it was stale in 28 of 120 lookups. No counter moved.

**Cause.** A link was charged for bytes and for messages. A KeyUpdate has 27 bytes and is no message, but costs two key derivations and a write, all inside crypto/tls.

**Fix.** TLS is given one record at a time, and after the handshake a record that yields no data ends the connection. That covers every such record,
not only this one, and no honest node sends any. Charging for each record was the other way; it leaves the liars a share of each tick, and takes some from honest links.

The same was open to any stranger, as a follower, within the guests' 1 MiB a second. Followers' records are now screened too, each read from a guest costs 128 bytes more,
and a guest that fetches the network's files has the same hour as a follower, where it had no limit.

**Tests.** `TestKeyUpdatesTakeOnlyTheirShareOfAPoll`, `TestARecordWithoutDataEndsItsConnection`, `TestAGuestThatFetchesFilesMustLeaveInTimeToo` (`internal/node/link`).

**Cost.** Another implementation must send no KeyUpdate and no session ticket. A handshake makes two reads for each record. Under the same attack the node now ticked every 50 ms, and was never stale.

**Attacked.** Without the screen one poll took 2 s, and both tests failed. By reading, a record with several KeyUpdates, an empty one and one in parts all end the link too. It held.

**Found by** a review of `2365766`.
