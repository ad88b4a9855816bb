# A member that could not check in was dropped with no warning (D97)

**Tests:** `TestCheckInsThatKeepFailingAreLoggedOnce`, in `internal/authority/remote`, and three cases of `TestEachAilmentIsFoundWithItsFix`, in `internal/node/doctor`.

**How it showed.** A firewall let a member reach its peers, but not the authorities. `doctor` passed it and its log was quiet, until it was dropped. `doctor` then advised an invitation.

**Cause.** A failed check-in was logged only for debugging, and `doctor` dialled no authority.

**Fix.** The third failure in a row with an authority is a warning in the log. `doctor` dials the services, also for a peer that is off the roster, and warns if it reaches fewer than a quorum.

**Limit.** `tallyfold status` and the status page still do not show it.

**Cost.** One line in every member's log for each outage of an authority that it notices.

**Found by** a tester, on real processes.
