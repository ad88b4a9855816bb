# A twin pledged more reports than it passed home (P26)

**Tests:** `TestATwinPassesHomeAllThatItHasSaved` and `TestATwinPassesHomeAllThatItHasSavedThoughAThirdOfItIsDown`, in `internal/lab/ambush`.

**Found by** a tester, on real processes.

**How it showed.** Nobody lied. With a home down, its twin saved 3,000 reports of one relay, which then stopped. The home came back, and when the epoch closed it lacked up to a third of them.
The twin still had them, so a tally lacked them only while that was down too. With epochs of five minutes it took some 70,000.

**Cause.** A member passes on eight times the planned mail, and all went through their queues in one order. So twelve carried little more than one.

**Fix.** A member goes through a holder's reports in laps, and begins each with those whose tickets name its seat (`member/strays.go`). Then come those of the seat before, so one that is down is made up for.
Twelve members pass on 1,344 different reports a second, which is more than a node takes. The same trial on real processes now brings all home.

**Not taken.** A rate that follows the backlog would let liars, who can have any number of their own reports pledged, make every member send sixteen times as much.
So a backlog still takes time: a home that returns in the last seconds of an open epoch gets only a part of it.

**Cost.** A sort in each lap. A report's first repeat may come sooner than half an epoch after it was first passed on.
