# A missing key was blamed on the network (D53)

**Fixed.**

**How it showed.** After a lost key was replaced, `doctor` said "0 of 0 neighbours answer, but no jury is signing", and advised having the absent dropped.

**Cause.** A node that lacks the key which the roster in force names for it has no neighbours. The diagnosis looked only at whether its id was on the roster.

**Fix.** It says that the key is lacking, and when a later version replaces it.

**Test.** `TestANodeThatLacksItsKeyDoesNotBlameTheNetwork`.

**Cost.** None.

**Found by** a tester, on real processes.
