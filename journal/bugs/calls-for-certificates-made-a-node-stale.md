# Many calls for certificates made a node stale (C13)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them.

**How it showed.** With 16,500 items listed and 1,000 calls open, lookups said `stale` nearly throughout.

**Cause.** Each call searches the log under the machine's lock, and a tick waited behind them all.

**Fix.** One call at a time asks for that lock.

**Tests.** `TestATickWaitsBehindOneCertificateAtMost`.

**Cost.** None: they ran one at a time anyway.
