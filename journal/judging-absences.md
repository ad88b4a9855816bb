# Judging an absence by every committee: undone

**The problem.** J100, J102, J103 and J104 all lie in how a keeper that was away judges whether anybody has the past.

**The rule tried** is in `451708f7`, and its account in `7da0389b`. The log noted the last epoch in which the peer was caught up, and a keeper judged its absence against every committee at work since. A wiped home signed only after taking all from its twin.
The four bugs' tests passed. On real processes J100 still showed where a version admits a member.

**Why it was undone.** `TestHardshipsCatchPlantedBugs` lengthens the window by three epochs, and expects an item to be listed for that. Its three holders have it at 134.6 s, and a fourth, wiped at 380 s, at 394.6 s. That is at the very end of the longer window.
Before the rule it was listed, and with the rule it never was. We did not find out why, so the rule may lose items at a true window's end. The four bugs are open again.
