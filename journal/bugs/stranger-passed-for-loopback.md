# A stranger passed for loopback on the UDP ports (M6)

**How it showed.** From another interface, an IPv6 datagram with the source `::ffff:127.0.0.1` made a claim through a Pyzor port at `0.0.0.0`.

**Cause.** The socket was of both families, on which that source is also how loopback's own IPv4 appears.

**Fix.** A socket has one family. One of IPv6 drops every datagram with a mapped source, since none can be true.

**Cost.** A port at `[::]` no longer serves IPv4, and one with no host serves only IPv4.

**Tests.** `TestAPortWithAnIPv4AddressTakesNoIPv6` and `TestAMappedSourceIsNotTakenForLoopback` in `internal/node/datagram`.

**Attacked.** Each half was undone, and a test failed. A late answer takes the same checked source. It held.

**Found by** a review of `2365766`.
