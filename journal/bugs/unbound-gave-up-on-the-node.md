# After a short outage, nothing was counted or flagged through Unbound for twelve minutes (M22)

**Found by** a tester, with real Unbound.

**How it showed.** A node was down for 200 s. Once it was ready again, Unbound went on answering SERVFAIL, and that mail was never counted.

**Cause.** Unbound doubles its wait with each timeout, gives the server up at two minutes, and remembers that for fifteen.

**Fix.** The shipped file sets `infra-host-ttl: 5`. `infra-keep-probing` with a low `infra-cache-max-rtt` did not help.

**Cost.** The setting is for the whole resolver, which now forgets after 5 s which servers are slow or lame.

**Test.** `TestUnboundAsksAgainSoonAfterALongOutage` in `e2e/mail`.
