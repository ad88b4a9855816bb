# A Pyzor digest gives a short code away (U130, part of U13)

**Open.** `TestWhatIsReportedGivesNoShortCodeAway` is expected to fail.

**Found by** a model that read the journal for faults that the known issues lacked.

**Cause.** Pyzor hashes every word of under ten characters, and its client sends only the hash. The node cannot tell a code's digest from a spam's.

**Why it has no fix.** Relays count together only if they name a digest alike, so whatever they do to it, a lying member can do to each guess. The milter's keys of a delivery have no numbers, and need no such port.
