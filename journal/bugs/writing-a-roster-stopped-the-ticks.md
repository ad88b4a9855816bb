# Writing a new roster stopped the ticks, and so made nodes stale (L60)

**How it showed.** With four copies of `e2e/rosterchange` on six cores, all four failed a moment after version 3 was submitted: up to half of the peers said "the list has gaps", and tallies had no count.
Nearly every node's log had 1.0 to 2.0 s between "new roster" and "read keys", which on an idle machine are 10 ms apart.

**Cause.** The goroutine that ticks wrote each new version itself, which takes four syncs. A node that has not ticked for a second and two round trips must take it that it was paused, and is stale until it has compared its list anew.
A version reaches all nodes at once. So a whole network on disks that take a third of a second to sync was stale together, though such disks keep up with the log.

**Fix.** The write runs beside the ticks, and a node does not stop or start again before it has ended. Nothing needed the wait: a node goes on after a failed write too, and no sync succeeds for a record whose version is not on disk ([D4](roster-write-loses-reports.md)).

**Test.** `TestTicksGoOnWhileARosterIsBeingWritten` (`internal/node`), in fake time. `TestTickDeliversEventsThenPerformsEffects` had asked for the old order, and now leaves rosters to that test.

**Cost.** A node that is killed during the write may have passed the version on, and must fetch it again. `POST /v1/roster` still answers only once it is on disk.

**Found by** a test that failed now and then on busy cores.
