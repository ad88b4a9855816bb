# A file of past listings that went bad in use, or was deleted, was never fetched again (D63)

**How it showed.** Reads of a member's file began to fail. Every flush then failed, and the log advised freeing space. The operator deleted the file, and the member denied all 20 of its listings for good.

**Cause.** [D34](a-damaged-file-of-listings-was-not-fetched.md)'s fix knew only of files that failed to open, and nothing noticed one that was gone. And a read's errno was reported as that of the write which it stopped, so no new file was begun.

**Fix.** `lacks-from` also names the files that it speaks for, and if one is missing, everything is fetched again. That replaces the rule that it says 0 while a file cannot be read.
A file in which a read has failed is opened anew at each flush, and named in the log until that works. Its other blocks still serve, and new notes go to a new file.

**Cost.** A whole fetch after any deletion, or after a return to an older release, which cannot read the new `lacks-from`. `doctor` still does not look at these files.

**Tests.** `TestADeletedFileIsFetchedAgain`, `TestAFileThatGoesBadInUseStopsNoFlushAndIsFetchedAgainOnceDeleted` and `TestMakingRoomIsNoReasonToFetch`, in `internal/node/remember`.

**Found by** a tester, on real processes.
