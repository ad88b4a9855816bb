# Forged names lifted the limit on floods (Q302)

**Fixed.** **Found by** a model that had not written the code, among seven real nodes.

A flooder added three forged reports of an old epoch every five seconds, in honest members' names. Members then kept 11,000 to 12,700 of its rows a second, where the limit is 1,575.

**Cause.** The limit rises when most holders draw on the budget. A late row counted for the holder that it named, though only one in 256 was verified.

**Fix.** Only a verified row shows that its holder draws. In the same run members keep 1,450 to 1,590 rows a second.

**Cost.** One verification in 5 s for each holder that draws.

**Left open, by reading.** Among several committees, liars have true reports that a member lacks, and can bring those late. That looks like a backlog, and raises the budget to the committee's part of 16,000 rows a second. [The security page](../../docs/security.md#memory-disk-and-cpu) says so. A run later showed it: [Q401](old-true-reports-lift-the-flood-limit.md).

**Test.** `TestForgedLateReportsLiftNoLimitOnFloods`.
