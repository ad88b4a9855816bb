# Under umask 077 a gateway's milter could not start (T3)

**How it showed.** The packaged milter is another user, and as a gateway it reads `rosters/`. In a folder that was made under
umask 077 it ended with "permission denied", and mail passed unstamped.

**Cause.** Each file got its mode whatever the umask, but a folder did not.

**Fix.** A folder that is made to hold a public file is public too. `keys/` and `data/` are left to the umask; the first try opened those as well.

**Test.** `TestRostersArePublicUnderAnyUmask` (internal/cli).

**Cost.** None.

**Attacked.** The test fails when the folder is left to the umask. It held.

**Found by** a review of `2365766`.
