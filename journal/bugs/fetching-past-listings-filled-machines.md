# After a cut, fetching past listings filled the machines (part of L130)

**How it showed.** Two minutes after a site's cut among 1,000, with no mail, nodes of the cut side used 5 to 7% of a core, and the others 2 to 3%. Idle ones use 1%.
Their links were quiet, but their machines sent some 700 more TCP segments a second for each node. We had put that load down to recounts and repair.

**Cause.** A node that was stale for long asks 199 members for past listings, on a new connection for each page. It asked all of them for as many pages as the slowest 34 had.
While a third are silent the result is seldom decided, so it did all that again after 1, 2, 4 s and so on.
We saw this among 70 real processes, where 47 nodes made 88 fetches and 8,000 connections. Among 1,000 we only inferred it. The simulator has none of this code.

**Fix.** A member that has given all its notes is not asked again in that poll. A fetch of over 99 pages is repeated only after 250 ms for each further page.
So in a large network a rumoured item stays in doubt for longer: about 40 s at least, where it was a few seconds.

**Test.** `TestAPollThatStaysUndecidedMakesFewConnections`: 3,990 queries in two minutes before, and 843 after. The two parts were not measured apart.

**That was not enough.** With it, one cut among 1,000 left idle nodes at 1.1%. In another the jury stalled for 45 s, and as it came back every node rose to 9% outside its ticks, and the network stalled again.
By our reading, all fetched at once, and nothing paced refusals or short pages: a poll that under half answered drew 199 again every 2.5 s.
Where there are over 32 members to ask, all queries now share one budget: 16 a second, over the square of the tempo, after a burst of 398 in calm. A stale node makes one a second.
At the slowest tempo a fetch so takes three to seven minutes, and unlisted mail is in doubt meanwhile.
`TestAPollThatAllRefuseGivesWayOnFullMachines` has 199 queries in a minute, where it had 4,776.

One cut at `a1520154` then left no item unlisted, and had no such collapse. But idle nodes still rose from 1.7 to 4.4% near its end. We did not trace that.
