# A member with a failed disk was a witness

Under streams, a member whose disk had failed ran on, took no more reports, and still stated that it had missed nothing. If the rest of its committee then lost their disks, they took it as their [witness](../vouching.md).
With one such member in the home and one in the twin, a tally was 0 for a saved report, and not stale.

The old plane had a test that such a member vouches for nothing. Its port had dropped that check, on the ground that a Level speaks only of what its sender has signed. That was true until witnesses were added.
A model that had not written the port noted that it was weaker. Putting the check back failed at once, and `TestAMemberWithAFailedDiskIsNoWitness` then showed the wrong tally.

A disk that has failed, is full or has hung for 10 s now counts as an absence. The tests have only the first of those.
