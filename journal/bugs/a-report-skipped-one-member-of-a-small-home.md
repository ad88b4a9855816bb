# A report skipped one member of a small home (A67)

**How it showed.** `TestAReportThatLiarsSwallowOutlivesItsHoldersDisk` failed after a change to the timing of heads. Before that change it failed too, at one of eight other times of starting.

**Cause.** Among 34 peers `paths` and `committee_size` are both 11, and one committee has 12 members. One time in twelve, the first try left out the only one that is honest in that scene. The report was not yet saved.

**Fix.** Where `paths` is the whole `committee_size`, a first try takes every path. By default that is up to 52 peers.
