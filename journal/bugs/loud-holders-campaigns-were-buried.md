# The campaigns of relays that liars had made loud were buried, and the checker excused it (N25): open

**Tests:** `TestJunkMailedToAFewRelaysBuriesNoneOfTheirCampaigns`, in `internal/lab/sim`, is **expected to fail**. `TestTrueJunk`, in `internal/lab/check`, holds the checker.

**How it showed.** Liars mail each junk item to two of four honest relays, and to two of their own. Of 22 items with loud holders, 10 are never listed.
No machine is full. At 1,000 processes three such items were late, in runs that were called clean.

**Cause.** A jury lists loud holders' items only at the planned rate, the quietest first. The victims are louder than the liars, so junk takes all of that.

**Fix, of the checker.** It owes promise 1 to these items too. They are still timed apart, as `loud`, by the roster's own planned rate.

**What was tried.** With no limit on loud items the test passes. But a jury then lists all the junk that it can verify, and every peer must fetch and keep it:
by arithmetic 5,000 items a second at 1,000 peers, where some 500 are listed now, and [those already make thin lines stale](thin-lines-go-stale-under-a-flood.md).
Under `claim` that costs the liars nothing. Every peer's list is worth more than a few relays' smallest campaigns, so the limit stays.

With `planned_listings` at 250, above the junk's rate, the test's holders are not loud and all is listed. So a network that has the lines can buy that, and the test's case comes back with more junk.

**Why no rule ends it.** Let liars mail junk to random sets of T among themselves and a few honest relays, at any rate. Every set of T in that pool is then as loud as every other, and any of them could be the honest one:
an item that it holds sends the same bytes either way. So no price, by holders or by sets of them, tells the real item. To be sure of it a jury
must list them all, and 333 liars can make 87,000 a second. To verify those takes a juror eight cores, and every peer would have to keep 26 million entries an epoch.
Certifying loud items apart would spare the peers, but not the jury. To answer `stale` while any is held back would let liars keep every peer stale for good.

**So two demands of the brief conflict.** Liars can mail each junk item to 0.5% of the honest relays. It is then popular by the brief's own measure, and promise 1 has 95% of the peers list it. Liars choose how many such items there are, so no bound on a peer's load can hold beside that promise. We keep the bound.

**What it takes.** Nearly all of a campaign's holders must be loud. It is listed as soon as it has reached T quiet relays, and
mailing over half of the relays [makes nobody loud](mailed-junk-buried-real-campaigns.md).

**Found by** a run on real processes.
