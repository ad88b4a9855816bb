# A wiped home signs 0 while its twin is down (J104)

**Open.** `window.TestAWipedHomeSignsNoLowCountWhileItsTwinIsDown` is expected to fail.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** Among 54 members, reports are saved. Seven epochs on their twin stops, and their home loses its disks and starts again. Within 30 s its members sign 0 for reports that have their receipts. The answer as a whole is stale, so only a client that goes by the signatures is misled. Once the twin is back, all counts are right.

**Cause, by reading.** `HasAll` takes a partner in the twin that has never answered (`p.run == 0`) to have given the reports back, since mates have other partners. Here all of those are down too.

**No fix was tried.** A keeper could need a partner in the twin with which it, or a mate, has been level.

[A new rule for absences](../judging-absences.md) was tried, and undone.
