# Pyzor's `report` said OK before the sighting was on disk (N16)

**How it showed.** On a real node, the log lacked the digest when the OK arrived, at the first try. A failed disk got OK too.

**Cause.** A UDP port's handler may not block, so a report was queued and answered at once.

**Fix.** A handler can now answer later. A report waits in the same queue, and is answered once the peer's log is synced, or with 503 if that fails or takes 4 s.
At most 1,024 wait; further ones get 429. A `check`, a DNS query and `wait=none` confirm nothing, and are as they were.

**Cost.** A report takes a sync, and a repeated one goes to the peer again.

**Tests.** `TestPyzorsReportIsInTheLogWhenItIsAnswered` in `internal/node`; `TestASaveSucceedsOnlyOnceItIsOnDisk` and `TestOnlySoManySavesWait` in `internal/mail/inlet`;
`TestALateAnswerGoesToWhoeverAsked` in `internal/node/datagram`.

**Attacked.** A follower, and a newcomer that does not count yet, answered OK and discarded the report. They now answer 403: `TestAFollowerSaysThatItSavesNothing` in `internal/mail/inlet`.

**Found by** a review of `2365766`.
