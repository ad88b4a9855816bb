# `watch` named wanted mail, and omitted spam (E6, E24, E4, E18, E19, E34)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** It named a copy that had since been allowed (E6), or was cleared under another key (E24). It omitted copies that came as `related` (E4), or as `stale` after their listing had lapsed (E19), and all of an outage in which it was started (E18). The node kept 186,000 ids, not 250,000 (E34).

**Cause.** It judged a copy by the event's key alone, took `related` for a mark, and looked back only for young listings, from its last good poll. A line was larger than planned.

**Fix.** The node says whether a copy is now `exempt`. `watch` asks for the copies that went unjudged whenever their count changes, and looks their keys up. A failed first poll opens a gap. The log has 128 MiB.

**Test.** `TestNoCopyThatWentUnmarkedIsPassedOver`, `TestAWatcherThatStartsInAnOutageCatchesUp`, `TestACopyIsExemptOnceItsMessageIsClearedOrAllowed`, `TestAQuarterOfAMillionUsualMessagesFit`.

**Cost.** 64 MiB of disk, and a call for the status at each poll.
