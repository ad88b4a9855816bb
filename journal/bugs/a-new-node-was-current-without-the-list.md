# A follower or a wiped node was current while it lacked the list (A4, P15)

**How it showed.** Half of a follower's hosts lied, and linked first. It was current with 0 of 3,000 entries. A wiped member whose neighbours
were half liars did the same, on real processes.

**Cause.** Being level with half of the neighbours can be the liars' word alone, and any new update then made the peer current.

**Fix.** It needs [a whole checkpoint](peers-behind-liars-denied-listed-items.md), which leads to every unexpired update. A checkpoint leaves out the last 2 s,
which a wiped peer may have shown. So unless it is level with seven eighths of its neighbours, it waits for one that is timed 2 s after its start.

**Left.** A lying proposer's checkpoint may leave out 8 s. A wiped peer that reaches only liars can therefore lack, for some seconds, what it listed just before the wipe.
Waiting that out would break the promise to be current within 10 s of a restart while a third are silent.

**Tests.** `TestAFollowerIsNotCurrentUntilItHasTheList`, `TestAWipedPeerThatLiarsVouchForDeniesNoListedItem`, and the scene `vouched`.
The followers' stand-in jury now makes checkpoints.

**Cost.** A start takes up to 2 s longer, and up to 4 s while over an eighth of the neighbours are silent.

**Found by** a review of `2365766`.
