# A twin's receipt did not say what it would pass home (S24, S25)

**Tests,** in `internal/lab/ambush`: `TestAReportOutlivesItsHolderThoughTheTwinNeverHeardItAsk` (S24), `TestATwinThatLostItsDisksStillPassesHomeWhatItSaved` (S25).

**Found by** a tester, on real processes, who attacked [the fix for P19](a-twin-saved-what-it-never-passed-home.md).

**How it showed.** Nobody lied. A home was down, a relay was told `saved` by the twin, and stopped. The home came back, and all its members signed 0. In S24 the relay had been cut off just before. In S25 the twin's members had lost their disks, a third at a time.

**Cause.** A twin passes home only what it is asked to save, and each side kept a note of that for itself. The holder noted that it had asked, though the asking was lost, and took a receipt for other mail that covered its Copy (S24).
A member noted it in its own log, and the batches that it fetched from its mates did not say (S25).

**Fix.** The batch says it. A twin's member puts a report that asks for a receipt into its batch twice in a row, which *pledges* it. That is under the root that a majority signs.
Every member that has the batch passes the report home, whether it signed it, fetched it or read it from its log. A holder takes the twin's receipt only for the digests that it has twice. Both private notes are gone, with their two kinds of log record.

**Not taken.** To pass home all that a twin has would multiply the traffic of reports while nothing is wrong. A flag in the leaf would change the format of batches, and of the receipts that outsiders check.

**Cost.** Nothing while homes answer in time. A report that asks the twin takes two places in a batch. All the twin's members pass it home, not only those on its paths, and they begin once it is batched, not when it comes.
No format changes, but the rule does: a twin's member that runs an older program pledges nothing, so its receipts are declined. A report that an older program logged as saved by the twin is pending again, and is sent again while its epoch is open.
