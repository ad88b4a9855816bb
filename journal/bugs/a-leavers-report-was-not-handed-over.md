# A leaver's saved report was not handed over (W22)

**How it showed.** With a third of the peers silent, one of a leaver's 600 saved reports never met the three that came in the next epoch, and its item was not listed.

**Cause.** Once holders filed their mail ahead of a version (`9ada745f`), members handed it over twice an epoch instead of ten times. But a leaver has no seat under the next version, and files nothing there.

**Fix.** Ten times again, for every holder and at any tempo. A member cannot tell which holders had the version, or its links, in time.

**Test.** `TestALeaversSavedReportsAreHandedOverThoughAThirdAreSilent`.

**Found by** reading, before any release.
