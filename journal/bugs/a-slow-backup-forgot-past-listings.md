# A node that was restored from a slow backup forgot past listings (B1)

**Found by** a model that tested backups, restores and upgrades on real processes, and had not written the code.

**How it showed.** One `rsync` of a running folder took nine epochs. The restored node denied an item that had been listed meanwhile, and that the others remembered.

**Cause.** `lacks-from` named the files of notes by number, so a late copy of it vouched for an early copy of a file. Nothing told the past listings that the folder was a copy.

**Fix.** It now gives each file's weight, the sum of its notes' times. A lighter file has everything fetched again, and so does a member's folder that is known to be a copy.
A checksum would not do: a crash between the two writes leaves a *newer* file, which is sound.

**Cost.** A restored member walks through the whole week, mostly in its own archive. The file has a new, optional field.

**Test.** `remember.TestAnOldCopyOfAFileIsFetchedAgain`.
