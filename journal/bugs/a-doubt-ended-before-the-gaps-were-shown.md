# For a moment between a doubt and gaps, a node denied listed items (P28)

Test: `ambush.TestALookupDuringTheTickThatEndsADoubtDeniesNothing`.

**How it showed.** In the scene `one_empty`, as the last nodes came back from an outage, one answer of a node with an old disk lacked five entries, and was not stale. The node's log shows it going from doubt to gaps just then.

**Cause.** A tick that ends the doubt gives the list gaps, until what was fetched is synced. But readers see the list's doubt go during that tick, and the gaps only once the driver has published the Standing after it.

**Fix.** The doubt stays on the list for as long as those gaps do. The test reads in that order, and shows the same denial without the fix.

**Cost.** None: the node was meant to be stale for all that time.

**Found by** the promise check.
