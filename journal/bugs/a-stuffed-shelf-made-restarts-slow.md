# A stuffed shelf made restarts slow (W16)

**How it showed.** One liar of seven backdated 614,000 claims into one shelf, and signed one differently for each member, so that sums never agreed. A member that restarted with its disk signed no tally for 8 minutes.

| cause | fix |
|---|---|
| Both ends summed the whole shelf for every page | Past the first page, a shelf of n entries is summed with a chance of 4,096 / n. Never summing again would have each partner finish sending a shelf that another has already brought |
| A member waited for shelves far older than its absence | It logs the epoch in which it was last level, and waits only for shelves from two epochs before. An old disk has an old note, and a damaged one none |

**Left.** Each partner still sends such a shelf once after every start or version, in the background. A member with no disk, or under a new version of over two committees, waits for it.

**Test.** `TestARestartCostsSecondsThoughLiarsHaveStuffedTheWindow` in `internal/lab/ambush`.
