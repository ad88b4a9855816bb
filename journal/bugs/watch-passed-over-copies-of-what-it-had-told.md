# `watch` passed over some copies that had gone unmarked (M170)

**Test:** `TestNoCopyThatWentUnmarkedIsPassedOver`, in `internal/watch`.

**Cause.** There were three.

- A stale node marks nothing. But `watch` told of a key only once, so it named no copy that came during an outage if the key had been listed before. That held even if the listing had lapsed meanwhile, and been made again.
- It looked two epochs back for lapsed listings. One is dated by its count, which may be two whole epochs before it is made.
- A key that was listed while it was cleared was not told when the clearing ended.

The test on real processes sent all of a round's mail before its fault, with new keys.

**Fix.** After any failure, and after a clearing ends, `watch` reads the whole list and asks about all the keys of its copies. It repeats a listing only if that has a copy from the outage.
It looks back as far as a listing lasts.

**Found by** reading.
