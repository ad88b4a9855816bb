# Seeding made a domain known that had been silent for years (M10)

**How it showed.** Four days from an old archive, and one message from the domain's new owner five years later, made it known.

**Cause.** An edit's days were merged with the record's, and nothing looked at the gap between them.

**Fix.** If a year lies between the two histories, in either order, only the later is kept.

**Cost.** None.

**Tests.** `TestADomainThatWasSilentForYearsStartsAgainAfterSeeding` and `TestSeedingJoinsTwoHistoriesUnlessAYearLiesBetween` in `internal/mail/known`.

**Attacked.** Each half of the rule was undone, and a test failed. By reading, no order of seeding and learning joins histories across a year. It held.

**Found by** a review of `2365766`.
