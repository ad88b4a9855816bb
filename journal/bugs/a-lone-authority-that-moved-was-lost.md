# Peers never found a lone authority that had moved (D76)

**How it showed.** The only authority changed its address and restarted, as the guide says. Twenty epochs later every peer had only the old address, and a newcomer that it had admitted never counted. When four moved at once, they admitted nobody.

**Cause.** A contact travelled only in the answer to a hello, or from a member that had had one. Nobody could say hello at the new address.

**Fix.** An authority gives its signed contact to eight members at random (`tlyA`), and takes theirs of the other authorities. It does so at its start, and then ever more seldom, down to once in 16 epochs.
The other peers [ask members](an-offline-joiner-was-dropped.md) once a check-in fails.

**What would not do.** Telling them only after a move would need a record that outlasts a crash, and could not know when all had heard.
Writing each offer to the disk would let a lying authority cause 64 syncs a second, so offers wait in memory, and are taken four times an epoch.

**Test.** `TestPeersFindTheOnlyAuthorityAfterItHasMoved`, in `internal/node`.

**Cost.** A new greeting, at which an older member hangs up. A guest can make a member check one signature. An authority dials members' link ports; the guide has the cure for one that cannot.

**Found by** a tester, on real processes.
