# A jury of any size was accepted with no word of its risk (R72)

**Found by** a tester.

**How it showed.** `authority vote size jury_size=1` and `init --size jury_size=1` succeeded. A jury is whole committees, so it would be a single one. A third of liars hold one in twenty, and a jury that they hold can list anything.

**Cause.** Only `links` and `committee_size` were checked for safety.

**Fix.** Every command that describes a roster's sizes warns of a jury under the default. A vote stands while the network grows, so `authority vote` warns of any under 180 too.

**Limit.** The size is not refused: trials and tests need small juries, and it takes a quorum of the authorities to choose one.

**Cost.** None.

**Test.** The scripts `authority` and `refusals` in `internal/cli`.
