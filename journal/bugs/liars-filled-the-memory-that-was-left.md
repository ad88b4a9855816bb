# Liars filled the memory that was left for honest holders (L11, L12)

**Tests:** `TestAFloodMakesNoRoomForGuestsOnceMemoryIsTight` and `TestLiarsCannotFillMemoryThroughManyRosterVersions`, in `internal/core/member`.

**How it showed.** With memory tight, a flooder's 2,280 old reports made room for 2,280 more (L11). And with a roster version
in every epoch, liars reached 1,280 MiB within their rooms, and the member stored none of an honest holder's 76 reports (L12).

**Cause.** From 768 MiB on each holder has a room, worked out so that a third of the peers [cannot use up the rest](liars-filled-a-members-memory.md).
That sum left two things out. The flood that had made memory tight still made room for one guest beside each of its reports. And each roster version has rooms of its own.

**Fix.** While memory is tight, only the reports of holders who are within their rooms make room for guests. Once half of the rest has gone,
the rooms shrink with what is left, so they need no count of versions.

**Cost.** While memory is tight, a relay that is beyond its room is no longer counted beside another that is. A report that finds no room takes up to 768 more lookups.

**Found by** a review of the fix for N47.
