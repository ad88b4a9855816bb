# `observe`, `check` and the Go client mishandled batches

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `observe` ignored all JSON bodies but the first, and exited 0. `check` of 10,001 fingerprints got 413. `Observe` of a nil slice got 400.

**Cause.** One body was decoded, one call made, and nil sent as null.

**Fix.** Every body is read, `check` asks in batches, and nil is sent as an empty list.

**Tests.** `TestObserveReadsEveryBody`, `TestBatchesOfAnySizeAreSentAsTheNodeTakesThem` (internal/cli).

**Cost.** None.
