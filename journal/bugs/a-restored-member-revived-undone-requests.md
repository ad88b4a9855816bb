# A member that was restored after a drop lost and revived requests (B3)

**Found by** a model that tested backups, restores and upgrades, and had not written the code.

**How it showed.** It returned from a backup under a new id. A request that it had taken back cleared spam at all seven nodes, and a later one was gone.

**Cause.** The others deleted a dropped member's plea, so its old file was the only copy.

**Fix.** They keep it, uncounted, and hand it back before their first offers. The member signs only after those.

**What remains.** Such pleas are not spread, so they are lost once all of the member's neighbours have lost their disks. Beyond 1,024 members, nobody keeps the plea of one that is not drawn.

**Tests.** `TestAMemberThatReturnsIsHandedItsLastPlea`, `TestOthersPleasCountUntilTheyHaveNoVoiceAndAreKeptForTheirReturn`.

**Cost.** A new frame, and up to 8 MiB of memory and disk.

**Expected to fail,** for what remains: `TestAMemberThatReturnsIsHandedItsLastPleaThoughDisksWereReplacedInTurn`.
