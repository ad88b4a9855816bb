# A lying authority exceeded the quota (R8)

Tests: `registry.TestALyingAuthorityAdmitsNoMoreThanTheQuota`, `TestWaitingRequestsStayWithinTheQuota`.

**How it showed.** With a quota of 10, one version admitted 15, as each applicant asked only two of the three honest authorities. And requests that waited were not counted again after a version.

**Cause.** Each ballot was within the quota, but together they carried more.

**Fix.** A ballot stops at the quota. A version admits no more on a giver's invitations than each of a quorum of the ballots has; one of those is honest. So ballots need no new field.

**Cost.** Applicants who reach different authorities may need one more version.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
