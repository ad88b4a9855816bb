# The bare postmaster was not allowed, allowed spam was learnt, and wildcards were slow (M76, M77, M78)

**Found by** a tester, with real Postfix.

**How it showed.** Listed mail to `<postmaster>` was rejected in spite of `recipient postmaster@*` (M76). A spammer who had written to an allowed `abuse@` on five days became known when that mailbox was seeded (M77). A list of 100,000 wildcards took 1.6 s to come into force (M78).

**Cause.** A recipient had to have a domain. Seeding passed over marked mail, and the header of allowed mail does not say whether it was listed. Each wildcard was compiled.

**Fix.** A bare `postmaster` matches an entry for any domain's. Seeding passes over all mail that was `allowed`. Wildcards are matched as they stand.

**Cost.** Seeding no longer learns a sender all of whose mail was allowed.

**Tests.** `TestThePostmasterIsAllowedWithoutADomainToo` (`internal/mail/scan`), `TestSeedingLearnsNothingFromMailThatWasOnlyAllowed` (`internal/mail/known`), and `TestAWildcardCostsLittleMoreThanAPlainEntry`, which counts allocations (`internal/mail/allow`).
