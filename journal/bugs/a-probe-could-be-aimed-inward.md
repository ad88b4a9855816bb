# An applicant could aim an authority's probe at its private network (found by reading)

**How it showed.** The holder of an invitation could name any address, and the authority dialled it. The refusal gives no reason,
but its timing tells a closed port from a filtered one.

**Cause.** The probe did not look at what it dialled.

**Fix.** For a caller with a public address, it dials only public ones. That is judged after a name is resolved. A network
on one machine or one site works as before. An authority behind a proxy sees every caller as private, and gains nothing.

**Test.** `TestAnApplicantOnTheInternetCannotAimAProbeInward` (internal/authority/remote).

**Cost.** None.

**Found by** a developer who was mending or attacking the code beside it.
