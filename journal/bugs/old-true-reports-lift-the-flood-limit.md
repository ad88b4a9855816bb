# Old true reports lift the limit on floods (Q401)

**Open.** **Found by** a model that had not written the code, among 34 real nodes. It is what [Q302's fix](forged-names-lifted-the-flood-limit.md) left.

A liar flooded its neighbour in another committee. Each second it also passed on two old, true reports of each honest holder, which that neighbour had never had.
The neighbour kept 5,388 and 5,348 rows a second in two runs, where the limit is 1,575. Without the old reports it kept 1,607. Lookups stayed right.

**Cause.** The limit rises when most holders draw on the budget. A late row counts for its holder if it is true, even within that holder's allowance. Every member has many true reports that other committees lack.

**A fix that we have not tried.** A late row would show that its holder draws only if it is beyond the allowance, or came from the holder.
That also changes how fast a true backlog is taken after an outage, so it needs all the simulations of floods and overload.

**Test.** `TestOldTrueReportsLiftNoLimitOnFloods` is expected to fail, with about 5,100 rows a second. It makes the old reports with their holders' keys, and has a mate bring them.
