# The campaigns of relays that liars had made loud were buried, and the checker excused it (N25): open

**Tests:** `TestJunkMailedToAFewRelaysBuriesNoneOfTheirCampaigns`, in `internal/lab/sim`, is **expected to fail**. `TestTrueJunk`, in `internal/lab/check`, holds the checker.

**How it showed.** Liars mail each junk item to two of four honest relays, and to two of their own. Of 22 items with loud holders, 10 are never listed.
No machine is full. At 1,000 processes three such items were late, in runs that were called clean.

**Cause.** A jury lists loud holders' items only at the planned rate, the quietest first. The victims are louder than the liars, so junk takes all of that.

**Fix, of the checker.** It owes promise 1 to these items too. They are still timed apart, as `loud`, by the roster's own planned rate.

**What was tried.** With no limit on loud items the test passes. But a jury then lists all the junk that it can verify, and every peer must fetch and keep it:
by arithmetic 5,000 items a second at 1,000 peers, where some 500 are listed now, and [those already make thin lines stale](bug-thin-lines-go-stale-under-a-flood.md).
Under `claim` that costs the liars nothing. Every peer's list is worth more than a few relays' smallest campaigns, so the limit stays.

**Why no rule lists just the real ones.** An item that T loud honest relays hold sends the same bytes as one that T loud liars hold. So to be sure of the first, a jury
must list all of the second, and 333 liars can make 87,000 a second. No limit that is below the hardware's avoids this, and above it nothing does.
Left to try: certifying loud items apart, so that a peer which cannot keep up with them is still current for the rest.

**What it takes.** Nearly all of a campaign's holders must be loud. It is listed as soon as it has reached T quiet relays, and
mailing over half of the relays [makes nobody loud](bug-mailed-junk-buried-real-campaigns.md).

**Found by** a run on real processes.
