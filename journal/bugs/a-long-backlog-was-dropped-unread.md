# A long backlog was dropped unread (W21)

**How it shows.** A relay that came back after more than four epochs kept and renewed only its first 1,100 or so late reports. The rest of the mail that it had accepted never counted.

**Cause.** The keeper reads 125 late reports a tick, and the first fresh update, a second after the start, dropped their files.
It also knew only the *latest* epoch in which a jury had worked. So once the peer was working again, the saved reports of an outage seemed to have had their chance.

**Fix.** An epoch's file, the holder's book of it and its version's term stay until the keeper has read them, and what it logged is synced. All else expires on time. The peer remembers each epoch in which it saw a jury at work.

**What that fix missed (W23).** After a restart, a head in the log passed for a jury at work. A clock that was a day ahead made every late report seem too old to renew, so the keeper now waits until updates bear its clock out.
And a version that had left the chain was opened only for records of the last four epochs, though the peer's own count for the whole window.

**Cost.** A relay that was down for a whole epoch renews all its unlisted reports of the two before, within its repair budget.

**Tests.** `internal/lab/ambush/backlog_test.go`.
