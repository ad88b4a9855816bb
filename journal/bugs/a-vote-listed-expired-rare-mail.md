# A vote listed expired rare mail (W301, W306, W404, H402, H404)

**Fixed.** **Found by** a model that had not written the code, on real processes.

**How it showed.** Seven versions after a vote for a longer window, messages that never had two holders in one window were `popular` (W301). After a vote for a lower threshold, so were messages that had been rare for as long as their copies counted (W306). After the fix, another model found the same where a retired source lowered the number that a listing takes (W404), and a third after a vote for `one-source` (H402).

**Cause.** A peer keeps eight rosters, and reports for a week or more. The oldest roster stood for every earlier epoch, and a late proof was asked only for the present threshold.

**Fix.** Each roster names the shorter windows, higher thresholds and larger numbers of sources before it. See [the rules of a report's own time](../rules-of-their-own-time.md). A roster that 255bbc7b made names no threshold, so a vote from before the upgrade is not covered.

A late entry was also dated by the present window, so mail that had expired under a shorter one was listed with no `late_by` (H404). It now goes by the shortest window since.

**Tests.** `rules.TestALateEntryIsCountedByTheWindowOfItsOwnTime`, `rules.TestAnOutgrownWindowOutlastsItsVersion`, `TestAnOutgrownThresholdOutlastsItsVersion` and `TestAnOutgrownNeedOfSourcesOutlastsItsVersion`.
