# An old list held down the pace of the mail that it waited for (L130 d1): narrowed

**Found by** a model that overloaded small networks, and had not written the code. Traced by the model that made this fix.

**How it showed.** After a split of 40 s among 24 nodes on one core, the pace fell to 0.2 again and again, and 70 s later the arrears had not gone.

**Cause.** A starved node takes the list's age for strain. But after a general outage jurors vote for no pulse until their arrears have gone. The strain so grew to 24, and the pace falls with its square.

**Fix.** The age counts only until the list is too old to answer by. Late ticks and queues go on setting the pace. The median then stayed over 13, and the arrears had gone after 45 s.

**What remains.** The script still does not pass. Its mail alone keeps the core 80% to 85% busy. The relays keep 45 s of it during the recovery, and the core is full, and nodes often stale, while that is worked off. The script allows 69 s for both.
The pace also rises while nodes refuse, so that they take that backlog at once. We did not change that.

**Test.** `TestAListThatWaitsForTheArrearsDoesNotSlowThem` (`internal/lab/ambush`).

**Cost.** A stale network has one sign of strain fewer.
