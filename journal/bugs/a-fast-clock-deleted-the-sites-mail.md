# One start with a fast clock deleted a site's kept mail and its week of records (O402)

**Found by** a model that had not written the code.

**How it showed.** The clock was a month ahead for 3 s. The milter deleted all five waiting messages, and the node its scored mail.

**Cause.** Both deleted by age at once.

**Fix.** The milter holds back what seems too old for a day, and sends it as soon as the clock makes it young enough. For its first hour a spool ages its parts by the newest that it found.

**Cost.** After a long stop, records outlast their week by up to six hours. A clock that is ahead by less than a week when the milter starts still misdates its kept mail.

**Test.** `scan.TestMailThatSeemsTooOldAtAStartWaitsForTheClock`, `spool.TestAStartWithAFastClockDeletesNothing`.
