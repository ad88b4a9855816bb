# A wiped home signs 0 while its twin is down (J104)

**Fixed.** `window.TestAWipedHomeSignsNoLowCountWhileItsTwinIsDown` shows it.

**Found by** a model that tested the fixes for [absent keepers](an-absent-member-vouched-for-lost-disks.md) on real processes, and had not written them.

**How it shows.** Among 54 members, reports are saved. Seven epochs on their twin stops, and their home loses its disks and starts again. Within 30 s its members sign 0 for reports that have their receipts. The answer as a whole is stale, so only a client that goes by the signatures is misled. Once the twin is back, all counts are right.

**Cause, by reading.** `HasAll` takes a partner in the twin that has never answered (`p.run == 0`) to have given the reports back, since mates have other partners. Here all of those are down too.

**Fix.** A keeper that lacks the past signs only once it has taken all from a partner in the twin that vouched for the past. On real processes no member now signs 0.

**Cost.** After a whole home is wiped, a member whose own partner in the twin is silent signs nothing of that twin's items, though its mates may have refilled it.
