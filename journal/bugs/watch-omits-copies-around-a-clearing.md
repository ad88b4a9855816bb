# `watch` omitted copies around a clearing, or behind a slow reader (F5, F6, F8)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A `cleared` event lacked a copy that was marked `spam`. A listing that lapsed under a clearing was never told. Nor was a copy from a cut between two polls.

**Cause.** A clearing named only what its own key had scored. Its end had only recent listings sought. Only a failed poll had copies sought again.

**Fix.** A clearing names each scored copy that it exempts. When it ends, all keys of its copies are looked up, as those of stale copies are. That lookup, from the fix of E19, had already mended F8.

**Tests.** `TestAClearingNamesTheCopiesThatAnotherKeyMarked`, `TestNoCopyThatWentUnmarkedIsPassedOver` (internal/watch).

**Cost.** One more search of the copies when a clearing ends.
