# A hot item had no tally (K15, U28)

**Tests:** `ambush.TestAHotItemsTallyHasEveryHolder` and `inquiry.TestAQuestionLastsWhileAHotItemsReportsAreVerified`.

**How it showed.** Nobody lied. All of 2,500 simulated peers held an item, and two of three tallies were stale: `peer 1688 has 1632 reports, and the counts of 14 of 25 members`. With 1,000 they were right.

**Causes.** A count is now given only once its reports are verified. Those were drawn claims, which take 430 ms, and questions and answers together had 100 ms a second.
And the members answered with some 50 MB, so the asker's queue overflowed. It drops the last of a lane first, and that was the signed count.

**Fix.** Answers have a class of work of their own, with 300 ms a second. Short ones have lanes of their own.

**What failed on the way.** Having each member cut its parts from another place changed nothing: no part was missing for that reason.

**Cost.** Junk answers can take 300 ms a second of a peer that is otherwise idle. Their class has nearly the least weight.

**U28.** By the same sums, a tally was still stale from about 6,000 drawn claims. A question with no count now lasts for 1 ms for each report that it has verified, and every 1.25 s asks again one member whose reports it lacks.
We played the ambush once with 7,000 peers, which takes six minutes and so is not in CI. Both tallies had all 7,000, after 2.5 and 3.65 s. Real lines are untried: every member still sends every report.

**Found by** a developer who was mending or attacking the code beside it.
