# A follower accepted a roster and kept it to itself, and missed one that changed all keys (R83, R84)

Tests: `node.TestAFollowerRefusesARosterThatItCannotSpread`, `TestAFollowerFetchesTheRostersThatChangedAllKeys`.

**How they showed.** `roster submit` to a real follower printed "accepted", and no member ever got the version (R83). A follower that was off while all its members changed keys stayed without an epoch (R84).

**Causes.** A follower serves rosters to nobody. And it fetched a member's files only if they were eight versions ahead, since its hosts give it the next one; but that takes a link.

**Fixes.** A follower refuses a submitted roster. One that hears too few hosts fetches any later version.

**Cost.** A follower that needs a roster by hand must have it from `install`.

**Found by** a tester, on real processes.
