# A member that was restored after a drop lost and revived requests (B3)

**Found by** a model that tested backups, restores and upgrades, and had not written the code.

**How it showed.** It returned from a backup under a new id. A request that it had taken back cleared spam at all seven nodes, and a later one was gone.

**Cause.** The others deleted a dropped member's plea, so its old file was the only copy.

**Fix.** They keep it, uncounted, and hand it back before their first offers. The member signs only after those.

**Such pleas were not spread,** so they were lost once all of the member's neighbours had lost their disks, even in turn. They now travel as any other does, while a kept roster names the key. With a window that is until 1,024 more keys have gone.

**After that they were lost again:** with no window after eight versions, and beyond 1,024 members at once. To take a plea whose key no roster names would let liars fill that room with made-up members.
So a member that is new, or has lost its disk, asks its neighbours for all such pleas, and keeps those that most of them give. A third would be enough where all are neighbours, but elsewhere liars are over a third of half of the neighbourhoods.

**Not built.** A head that names every plea would do too, but each witness would have to hold a liar's latest plea before it voted. A member could drop its old requests when it is handed none, but that loses true ones (C11).

**Tests.** `TestAMemberThatReturnsIsHandedItsLastPlea`, `TestAMemberThatReturnsIsHandedItsLastPleaThoughDisksWereReplacedInTurn`, `TestAMemberThatNoRosterNamesAnyMoreIsHandedItsLastPlea`, `TestAFormerPleaOutlastsEveryDiskWhileItsKeyIsOnNoRoster`, `TestAThirdCannotMakeUpAFormerPlea`, `TestOthersPleasCountUntilTheyHaveNoVoiceAndAreKeptForTheirReturn`.

**Cost.** Three new frames, and up to 40 MiB of pleas in memory and on disk.
