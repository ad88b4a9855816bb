# Restores after a departure listed campaigns again (H403)

**Fixed.**

**Found by** a model that had not written the code, on the day of [the refill](../what-has-been-listed.md).

**How it showed.** Seven members made backups, and two more left. Thirty campaigns were listed, and lapsed. The seven were then restored, two at a time. Once most had been, all thirty were `popular` again, with no new mail. One new key among five did the same.

**Cause.** A node that learns late of a version which replaces over a sixth of the keys suspects its summaries from then until now. A restored node always learns late, and so does one that was down. The refill skipped every summary of that time, and yet told the peer that it had all. It passed over files that it could not read in the same way.

**Fix.** A suspect summary is given once a walk from the node's head has come to it. Behind a break, that takes the members' word. The retraction already has everything walked, and each later start walks the suspect time again.
A file that is unreadable or malformed starts such a walk too, which fetches its summaries. The peer is told that it has all when those walks have ended and the folder has been listed, or after twelve epochs.

**Rejected on paper.**

- Giving all suspect summaries would let expelled members bury a campaign, by a forged note that it had been listed.
- Saving which ones were reached would take a new file, of up to a week of names.
- Awaiting a walk through the whole archive at every start would poll the members at each break of the week. One withheld summary would then hold late mail up after every restart.

**Cost.** For a week after such a version, a member that learned of it late reads its archive back to that time once more at each start. Its late proofs wait for that. We did not time it.

**What remains,** by reading. A file that was deleted, or a changed byte that leaves a summary well formed, is noticed only by the walk that mends the archive. That begins five seconds after a start, looks behind no break, and is not awaited.

**Tests.** `TestAMemberIsGivenTheTrueListingsOfASuspectTimeAndNoOthers` and `TestAMemberIsGivenWhatAFaultyVolumeHad` (internal/node/remember). All ten cases were given 0 of 30 listings before the fix.
