# Authorities with full disks showed a quorum, and SIGHUP ended one (O3, X5)

**Found by** a model that tested the operator's tools, and had not written them; X5 by one that tried public bug reports.

**How it showed.** With two disks of four full, no version was made, and all four showed four voters. A SIGHUP ended the service.

**Cause.** A failure to save was only logged, and the last good state stayed on show. Nothing handled the signal.

**Fix.** The failure is in the authority's status and metrics, and in the state that the others fetch. It is then no voter. SIGHUP is ignored.

**Tests.** `TestAnAuthorityThatCannotSaveItsVotesIsNoVoter` (internal/authority/service), `TestAnAuthorityOutlivesAHangup` (e2e/growth).

**Cost.** None.
