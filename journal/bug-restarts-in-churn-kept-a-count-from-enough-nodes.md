# Under steady restarts, too many nodes are stale at once (P29)

**Open, and it has no test yet.** `contrib/outside-check/check.py --seed 93318` shows it.

**How it showed.** Three of 70 real nodes were restarted about every 2 s. Each stayed stale for 4 to 12 s, and twelve were at once. So 3 counts of 1,918 did not reach 95% of the nodes in time. Every current node had the right count within 8 s.

**Cause.** Not traced. The cores were 55% busy, and the whole network had been killed half a minute before. No fix has been tried, and it is not known whether older commits do the same with that seed.

**Found by** the outside check.
