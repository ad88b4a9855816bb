# Newcomers vouched for each other's empty lists (D45, D46)

**Fixed** for newcomers (D45). **Open** for late founders (D46).

**How it showed.** Six members admitted seven in one roster version, listed some items, and went down. The seven then started. All said `not_popular` of those items, and were not stale, until the six came back. Nobody lied, and no disk was lost.

**Cause.** A peer's first start let it say at once that it had caught up ([P21](bug-old-disks-denied-listed-items.md)), and half of a peer's neighbours saying so end its doubt. But to have lost no disk is not to have the list.

**Fix.** Only a first start that knows no roster but the founding one does so. A newcomer says that it has caught up when any restarted peer would.

**What is left, and why.** Founders that start late still vouch, so where they are half of a node's neighbours and the rest are down, it denies what those listed.
To them this looks just like a founding at which the rest have yet to appear. Without their word, one absent or silent founder would keep every new network `stale` of unlisted items for its first four epochs.

**Tests.** `TestNewcomersDoNotVouchForEachOthersEmptyLists`. Open: `TestLateFoundersDoNotVouchForAnEmptyDisk`.
`TestAMemberThatIsNobodysNeighbourFetchesTheRosters` had relied on the bug: it wanted four peers with new keys and empty disks to be ready while the fifth was away. Now they must have an epoch then, and be ready once it is back.

**Cost.** Where newcomers and absent peers together are over half of a newcomer's neighbours, and some are absent, it says `stale` of unlisted items for up to four epochs, as after an outage (N85).

**Found by** a tester, on real processes.
