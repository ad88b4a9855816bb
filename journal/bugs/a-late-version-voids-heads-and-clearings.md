# A late version voids certificates of heads and clearings (J63)

**Open.** `TestALateVersionVoidsNoHead` (internal/verify) is expected to fail. The clearings have no test.

**Found by** a model that tested the fix of [O2](a-cut-off-authority-acted-alone.md) on real processes, and had not written it.

**How it showed.** A reseed that was signed offline reached five members three epochs late, or fourteen. Certificates of a head and a clearing that had verified just before then failed. A listing's still passed.

**Cause.** By reading: `verify` takes a late listing whose voters are over a third of the later version, but has no such rule for a head's witnesses or a clearing's askers.

**Fix.** None has been tried.
