# While the disk hung, a long poll was not told that the node was stale (D49)

**Fixed.**

**How it showed.** Reads of a node's disk hung, which stopped its ticks. Lookups turned `stale`, but `/v1/changes?wait=30s` said so only 28 s later. Its client took its copy for current meanwhile.

**Cause.** Only a tick woke those who wait, and a node turns stale by the clock alone.

**Fix.** A poll also looks again four times a second.

**Test.** `TestALongPollLearnsThatANodeWhoseTickHangsIsStale`.

**Cost.** Those looks, which take no part of the protocol's lock.

**Found by** a tester, on real processes.
