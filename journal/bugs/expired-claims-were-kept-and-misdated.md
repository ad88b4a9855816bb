# Unsigned claims were kept for ever, and answered as the present epoch's (K38)

Test: `ambush.TestClaimsThatHaveExpiredUnsignedAreKeptAndCountInNoLaterEpoch`.

**How it showed.** A node restarted twice in a cut, and took 1,000 claims a second. After twelve epochs it held 60,000. For some seconds after the heal, it gave a claim of epoch 2 as a pending report of epoch 15.

**Cause.** A claim from the log is never dropped unsigned, since its age rests on the clock. At the front of the queue it kept all the others.
And any unsigned claim was answered as one of the present epoch, even once the clock was borne out.

**Fix.** Those from the log have a queue of their own. Once the clock is trusted, an unsigned claim is answered by the date that it will be signed with.

**Cost.** None measured.

**Found by** a tester of [the fix for K37](a-claim-taken-in-a-cut-left-no-report.md), on real processes.
