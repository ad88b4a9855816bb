# A wiped member got only part of a full window back (Y81)

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** Three of five relays filled the window, and the other two then used their shares. A member was wiped. Once ready, it had 11,900 fewer reports than its mates, and signed 0 for 20 of 1,303 items.

**Cause.** The common half went to whatever came first, and shares were used only after that. A refill comes in another order, so reports that had been within shares took the common room of others.

**Fix.** A report uses its holder's share first, and only the excess goes to the pool. So what fits in one order fits in all.
Two more things could crowd a refill out. Each mate fills its pool with slightly different reports, so a partner's may now go a thirty-second beyond it, and all come to have the same. And new mail could take the pool first, so a member that is being refilled leaves nearly all of it to its mates.

**Cost.** A count for each holder and segment. The bound on memory is the same.

**What is left.** Over a roster version a member has the reports of two committees. If those do not fit, it refuses some that are beyond a share, and the old keepers drop them all the same. Liars can also fill a wiped member's pool first. Reports within a share are safe from both.
No fix was tried. To keep them until there is room would leave all waiting for each other. To sign nothing of a refused item would let liars keep any tally stale for a window.

**Tests.** `TestAWipedKeeperGetsAllOfAFullWindowBack` and `TestNewMailTakesNoRoomFromARefill`, in `internal/core/window`. `TestAFullWindowOutlastsAVersion` is expected to fail.
