# The survivors of an outage refused light mail as it ended (part of L130)

**Found by** [the promise check](../../contrib/promise-check), in the scene `long_outages`, run by a model that had not written the rule.

**How it showed.** Sixteen of 24 nodes came back after 42 s. The other eight then answered 429 to 14 deliveries a second, in 13 of 3,118 calls, on cores that were 35% busy.

**Cause.** A node that is pressed while it is cut off keeps to the planned pace, and so has a backlog. It takes all mail until the cut ends. Then it at once judged its room by that pace, which takes seconds to rise.

**Fix.** For 9 s after a general outage, a node takes mail while all that it owes is under 1,050 reports. The scene then held, with the same seed.

**A wrong guess.** We first left the arrears out of that sum. Full machines then took new mail before what they had confirmed.

**Test.** `TestALightRelayRefusesNothingAsAnOutageEnds` (`internal/lab/ambush`).

**Cost.** Full machines have up to that many more reports to send before they are current. A relay that owes more can still be refused for some seconds.
