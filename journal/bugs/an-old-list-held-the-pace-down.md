# An old list held down the pace of the mail that it waited for (L130 d1): narrowed

**Found by** a model that overloaded small networks, and had not written the code. Traced by the model that made this fix.

**How it showed.** After a split of 40 s among 24 nodes on one core, the pace fell to 0.2 again and again, and 70 s later the arrears had not gone.

**Cause.** A starved node takes the list's age for strain. But after a general outage jurors vote for no pulse until their arrears have gone. The strain so grew to 24, and the pace falls with its square.

**Fix.** The age counts only until the list is too old to answer by. Late ticks and queues go on setting the pace. The median then stayed over 13, and the arrears had gone after 45 s.

**What remains.** The script still does not pass. Its mail alone keeps the core 80% to 85% busy. The relays keep 45 s of it during the recovery, and the core is full, and nodes often stale, while that is worked off. The script allows 69 s for both.
The pace also rises while nodes refuse, so that they take that backlog at once. We did not change that.

**Test.** `TestAListThatWaitsForTheArrearsDoesNotSlowThem` (`internal/lab/ambush`).

**Cost.** A stale network has one sign of strain fewer.

## A bound on that second wave failed

The arrears take 55 to 75 s from the heal, at 350 to 450 reports a second. The script's mail is 480 a second, and it judges what comes from 50 s after the heal. Once the arrears have gone, nodes take about 20,000 deliveries in 15 s, and are stale again.

We had a node whose refusals began in a recovery judge its room by twice what it has lately sent, or by the planned mail if that is more, and not by the pace.

| build, and the run's end | stale nodes of 24, from 165 s on | later campaigns that all holders took | stamps refused for good | exit |
|---|---|--:|--:|--:|
| as it is, 170 s | 21 | 26 of 400 | 795 | 1 |
| bounded, 170 s | 0 | 0 of 400 | 848 | 2 |
| as it is, 260 s | over half in 10 of 16 samples | 23 of 1,300 | 18,439 | 1 |
| bounded, 260 s | 7 at most | 0 of 1,300 | 30,871 | 2 |

Each is one run, and the last two shared their clients' core. The waves went, but mail still waited at the relays with the core 60% to 75% busy, and more of it was never counted. A network must not be current only by refusing, so the rule was left out. **The script still fails.**
No run left a confirmed item of a closed epoch unlisted. The rule was this, at the end of `Peer.capacity`:

    if p.now.Mono < p.refusals.until && p.refusals.since < p.recoversUntil {
    	pace = min(pace, max(2*sending, float64(p.ownTerm().rules.Roster.Sizes.PlannedMail)))
    }
