# Old keys keep some power (U12): narrowed

**Found by** a model that read the journal and the security notes for what the known issues lack.

**How it shows.** By reading, and in a test. A version's juries may sign for twelve epochs into the next, so a reseed does not at once stop an attacker who has bought one. And a quorum of former authorities can sign another history from their time on.

**Why the first stays.** Honest jurors sign the same bytes if the reseed reaches them late, and what they listed must stand. Twelve epochs were already [too few](a-cut-off-authority-acted-alone.md) for that. Expelling the bought members does stop them at once.

**An attempt that failed.** With three epochs in place of twelve, the forgery was refused. But an item with enough honest holders was then not listed while a version spread late (`TestDrawnClaimsMeetThoughTheVersionSpreadsLate`), which breaks promise 1.

**The second** needs a newcomer who knows only the network's id. `join` asks the present authorities, and the argument that `status` prints for `follow` names a recent roster. That leaves `install` from a folder, and `follow` with that name cut off. With only genesis, both histories are equally true.

**Since [the handover](../handover.md),** the first is left only in `verify`, where the next roster does not require protocol 8.

**Expected to fail:** `TestAReseedUnderAnEarlierProtocolEndsTheOldJuriesAtOnce` (internal/verify).
