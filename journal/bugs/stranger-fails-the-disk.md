# A stranger's idle connections made the "disk fail" until a restart (D3)

**How it showed.** Someone with no token held idle connections to the API, or to the link port under `ulimit -n 1024`, over the end of an epoch.
The next log file could not be opened. The node answered 507 and was stale long after the stranger had left. 20,000 connections also took 720 MiB.

**Cause.** The API accepted without bound, and the link port's lobby took no notice of the limit on descriptors. The log took `EMFILE` for a failed disk, though nothing had been written.

**Fix.** Both halves.
- `access.Gate.Serve` keeps connections that have yet to be admitted in a lobby, where the oldest gives way, and admitted clients in places of their own.
  The API and the scan port use it. A plain cap would not do: the scan port had one, and a stranger could fill it.
- Each of those bounds, and the link port's lobby, is also at most a fixed part of the process's descriptors.
- The log waits out a lack of descriptors. It also no longer fails because an old file could not be deleted, as when the operator had done so.

**Tests.** `TestStrangersCannotMakeTheDiskFail` (`internal/node`); `TestStrangersGiveWayOnlyToEachOther`, `TestClientsBeyondThePlacesWaitTheirTurn` (`access`);
`TestALackOfDescriptorsOnlyDelaysASync`, `TestAnOldFileThatWasDeletedByHandDoesNotFailTheDisk` (`wal`).

**Cost.** On its first visit, a client known only by its token is turned out if 1,024 connections from many addresses arrive between its own and its first request; one on the allow list is not.
The scan port takes 64 KiB of headers, not 1 MiB. A write or a sync that fails, as on a full disk, still stops the log until a restart.

**Attacked.** Under 10,000 idle connections a second, a node on one core turned out 4 of 1,055 requests that had the token. Addresses that have shown it now wait apart: `TestStrangersDoNotTurnOutAClientWhoseAddressHasShownTheToken`.
An address that has over a sixteenth of the lobby now loses its own connections first, which spares a first visit too (`TestStrangersDoNotTurnOutAClientOnItsFirstVisit`).
**Still open:** strangers with sixteen addresses or more, or with the client's own, can turn out a first visit that has yet to speak (`TestStrangersWithManyAddressesDoNotTurnOutAClientOnItsFirstVisit`, marked).
No rule can spare it: it is one silent connection like each of theirs, and room is bounded. Always taking from the address that has most would let them single out a client that opens two at once.
We tried leaving silent connections with the kernel (`TCP_DEFER_ACCEPT`). Its room is bounded too: once 4,096 were waiting it handed over each new one, so that only makes the flood five times as long. An address in `api_allow_from` does not wait in the lobby while there is a place.
The test of the link port passed without its cap, since idle connections end within its patience; it now counts the node's descriptors.

**Found by** a review of `2365766`.
