# A twin pledges more reports than it can pass home (P26)

**Open.** `TestATwinPassesHomeAllThatItHasSaved`, in `internal/lab/ambush`, is expected to fail.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied. With a home down, its twin saved 3,000 reports of one relay, which then stopped. The home came back, and when the epoch closed it lacked up to a quarter of them.
The twin still had them, so a tally lacked them only while that was down too. With epochs of five minutes it takes some 70,000.

**Cause,** by reading. A member passes on eight times the planned mail, and all go through their queues in one order. So twelve carry little more than one.

**No fix has been tried.** Each seat could start at another place, as the handover does.
