# Lying mates kept members from fetching reports (V300)

**Fixed.** **Found by** a model that had not written the code, by reading and then in a simulation.

A liar gave each honest member another true claim. Three more kept naming those, and broke their streams when they were asked. No member ever fetched the claims from an honest mate, so none signed a count, and every tally was stale.

**Cause.** A want of one link blocked all others. The record that would have made that link slow died with its session.

**Fix.** Each missing name has one record, which outlasts sessions and withdrawals, and counts each link's failures. A link blocks only those that have failed as often, so each is asked once before any is asked twice. Whoever finds a want overdue makes its link slow.

By reading, an honest link that was asked twice just before a forgery could be shunned for its second answer, which was not verified. Each want now counts the answers that are owed from before.

**What lost.** We first only ignored answers that were not verified. Liars then kept sending those, and `TestARosterChangeMakesNoBurstOfWork` had 2.9 times the calm's traffic. The finder's trial made a link slow when its stream broke. A liar could have dropped the link instead. We also wrote a scene in which liars withdraw their names. It passed without the fix, so we did not keep it.

**Cost.** A withdrawn name is remembered for 7 s.

**Test.** `TestLiarsWhoNameAndNeverServeKeepNoMemberFromItsMates`.
