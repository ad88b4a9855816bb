# One user blocked every report

X405, found by a model that had not written the code.

**How it showed.** A local account posted 100,000 reports in 40 seconds. The operator's next report was refused, as was every other user's, until those lapsed.

**Cause.** Since a person's report is [no longer dropped](taken-reports-were-dropped.md), all people shared one limit, and any one could use it up.

**Fix.** The operator's reports have a limit of their own. Once users have 100,000, the node takes 20,000 more, from those who have fewer than 1,000. A plain limit for each user was the other choice, but it refuses reports while there is room.

**Cost.** A node may hold 220,000 reports by people. Mail software may report under any name, so it can still fill the users' room, though not the operator's.

**Test.** `TestNoReporterTakesTheRoomOfTheOthers`, in `internal/mail/onsite`.
