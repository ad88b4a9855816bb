# A late version voids certificates of heads and clearings (J63)

**Found by** a model that tested the fix of [O2](a-cut-off-authority-acted-alone.md) on real processes, and had not written it.

**How it showed.** A reseed that was signed offline reached five members three epochs late, or fourteen. Certificates of a head and a clearing that had verified just before then failed. A listing's still passed.

**Cause.** `verify` takes a late listing whose voters are over a third of the later version, but has no such rule for a head's witnesses or a clearing's askers.

**Fix.** A head has the listing's rule. A late request to clear counts if the askers also suffice under the version that governed its time.

**Cost.** None. Signers who are a third of the later roster or fewer are refused as before.

**Tests.** `TestALateVersionVoidsNoHead`, `TestALateVersionVoidsNoClearing` and `TestWitnessesThatWereReplacedSignNoHead`, in `internal/verify`. The finder's script passes in both modes, and so does its control.
