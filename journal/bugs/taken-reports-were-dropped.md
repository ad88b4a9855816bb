# Reports that were `taken` were dropped beyond 20,000 (K313)

**Found by** a model that had not written the code.

**How it showed.** By reading: a user's report should score for 30 days, and the oldest went at each rewrite. And what a user junked or rescued while the node was down never reached it.

**Cause.** One cap held for all reports. Dovecot's script tried once.

**Fix.** A person's report is never dropped. Beyond 100,000 a further one is refused. The script keeps each message in the user's home until the node has it, and a later word on a message replaces an earlier. The milter could not keep them, since it may be down too.

**Still open.** Those of traps and filters give way to newer ones, since a stranger can cause any number, and to refuse them would let a flood stop all traps for a month. A crash still loses a minute of counts, and the latest ids.

**Cost.** A full node holds five times as many reports in memory. Each user who reports gets a folder, and each report takes about ten more small programs.

**Test.** `onsite.TestAPersonsReportIsKeptOrRefusedAndNeverDropped`, `e2e/mail.TestAUsersLastWordInAnOutageReachesTheNode`. The marked `onsite.TestATrapsReportScoresForAMonthWhateverFollows` shows the traps' limit.
