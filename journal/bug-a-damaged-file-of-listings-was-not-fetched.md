# A damaged file of past listings was never fetched again (D34)

**Found by** a tester, on real processes, attacking the fix for N17.

**How it showed.** One flipped bit cost a member all its past listings for good, while one that lost its whole disk got them back.

**Cause.** The file was deleted, and `lacks-from` still said that nothing was lacking.

**Fix.** `lacks-from` is removed before a file is given up, and everything is fetched again. While a file cannot be read it says 0, since the operator may delete that file.

**Cost.** A whole fetch for one damaged file, and at a restart that follows a file's being unreadable.

**Tests.** `TestADamagedFileIsFetchedAgain` and `TestAnUnreadableFileIsNotDeniedAndIsFetchedAgainOnceDeleted` in `internal/node/remember`.
