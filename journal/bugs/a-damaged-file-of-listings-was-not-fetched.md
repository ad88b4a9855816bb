# A damaged file of past listings was never fetched again (D34)

**Found by** a tester, on real processes, attacking the fix for N17.

**How it showed.** One flipped bit cost a member all its past listings for good, while one that lost its whole disk got them back.

**Cause.** The file was deleted, and `lacks-from` still said that nothing was lacking.

**Fix.** `lacks-from` is removed before a file is given up, and everything is fetched again. A file that is deleted is [found missing](a-deleted-file-of-listings-was-not-fetched.md).

**Cost.** A whole fetch for one damaged file.

**Tests.** `TestADamagedFileIsFetchedAgain` and `TestAnUnreadableFileIsNotDeniedAndIsFetchedAgainOnceDeleted` in `internal/node/remember`.
