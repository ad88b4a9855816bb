# Liars used up a large relay's rounds (S15)

**Test:** `TestRoundsReachAllOfARelaysReportsThoughLiarsSayThatEverySumDiffers` in `internal/lab/ambush`.

**How it showed.** Among 1,000 peers, a relay had ten times the planned mail for one epoch, and the honest members lacked its saved reports. A third of the peers said that every sum differed. Of 8,393 reports, 5,872 were never named to an honest member, so were never sent again.

**Cause.** A report earned its names for the [rounds](a-report-was-lost-with-its-probes.md) as it was sent, into a small bucket, so they were gone before they were needed. And every sweep began at the first report, so all honest members were told of the same few.

**Fix.** A report earns its names over all the time that it is open, and each sweep begins at a secret place (`reporter/rounds.go`). Honest members batch what each is sent, so between them they have all.

**What is left.** Liars still take their share of the names. One honest way alone does not carry all of a large relay's reports in the time.

**Cost.** None: a report earns no more names than before.

**Found by** a developer who was mending or attacking the code beside it.
