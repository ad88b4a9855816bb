# A wiped newcomer hides the loss of a home and its twin (Y120)

**Found by** a model that tested [a rule for absences](../judging-absences.md) on real processes, and had not written it.

**How it shows.** One of 54 members has joined with the version in force. Reports are saved, and then its committee and another lose their disks. Of 60 tallies, 16 were 0 and not stale; with that rule, 6. If neither committee has the newcomer, none is low.

**Cause, by reading.** `inheritPast` lets a newcomer take the past from any partner, after a wipe too. Its mates then inherit from it. No fix was tried. `ambush.TestAWipedNewcomerHidesNoLossOfAHomeAndItsTwin` is expected to fail.
