# Where epochs are short, authorities with slow disks never made a version (R73)

**Found by** CI, where `TestAnInvitationStaysSpentAfterARestart` once waited a minute in vain.

**How it showed.** With 10 ms added to each `fsync` (by `strace -e inject`) that test always failed, and three others did. With 30 ms, 14 failed, as they waited for a version.

**Cause.** A decision needs four states to be saved and heard, one after another, within one round. A round was a quarter of an epoch however short that was: half a second in those tests.

**Fix.** A round takes at least two seconds. The authorities poll as often as before. With 30 ms added, only the first test still failed, because it stepped three authorities in turn and charged each for the others' writes. That part of it now has a clock of its own.
Two tests that wait an epoch to see that nothing is signed now have epochs of 8 s, so that they still wait four rounds.

**Test.** `TestAuthoritiesWithSlowDisksMakeAVersionWhereEpochsAreShort`.

**Cost.** None with epochs of eight seconds or more. With shorter ones a leader that is down costs two seconds, and all authorities must have this rule. Rounds still do not grow: if saving takes about a fifth of a round on too many authorities (15 s by default), versions wait until that ends.
