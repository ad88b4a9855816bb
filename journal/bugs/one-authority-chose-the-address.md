# One lying authority chose a newcomer's address (R14)

**How it showed.** Three authorities saw the newcomer at 127.0.0.1. The fourth said 203.0.113.7, and the newcomer applied with that.
The liar could then carry all of that peer's links, and cut them at will.

**Cause.** Without `--address`, `join` believed the first authority in its list, and whoever answered first ordered the list.

**Fix.** It asks all at once, and takes an address that more of them give than can be lying.

**Test.** `TestOneLiarOfFourCannotChooseANewcomersAddress` (internal/authority/service), which also demands the true address.

**Cost.** A machine that each authority sees at a different address must be given `--address`. The error says so.

**Attacked.** The test passed when the first answer was believed, since the liar was not the nearest. Now it is, and the fix holds.

**Found by** a review of `2365766`.
