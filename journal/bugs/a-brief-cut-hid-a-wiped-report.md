# A brief cut hid the loss of a saved report (J220)

**Fixed.** **Found by** a model that audited [the bystander's rule](../vouching.md#a-committee-that-has-lost-most-of-its-disks-j210), in a test.

A committee and a holder were cut off together, saved a report, lost their disks, and were back within 10 s. The tally lacked that report, and was not stale.

**Cause.** A mate could be silent for 10 s before a peer said that it might have missed something.

**Fix.** Any silence of a mate, and any end of its link, is an absence. A wipe always ends the link.
A version's last seconds had the same gap. A peer's word on an ended version now waits until it has heard all its former mates, on the same links, after every honest clock has begun the next.

**Cost.** A committee that loses most of its disks has stale tallies for a window if some other committee loses any at that time, however soon they are back. Wiping a random third of 36 members at once does that one time in eleven. Before, it did so only if they stayed away for 10 s.

**Tests.** `TestAHomeThatSavesInACutAndIsWipedHidesNoLoss` and `TestABriefCutAsAVersionEndsHidesNoLoss`.
One scene of `TestAllSignAgainWhereNoReportIsLost` wanted a current tally after six of seven were wiped in two committees. `TestAWipeOfNearlyAllKeepersLosesNoReportAndIsWarnedOf` replaces it, and wants the right count and a warning.
