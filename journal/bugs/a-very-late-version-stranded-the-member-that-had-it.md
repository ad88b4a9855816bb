# A very late version stranded the member that had it, or let it deny a listing (O2)

**Found by** a model that tested the operator's tools. The denial was found by one that ported that script, and had not written the code.

**How it showed.** The script waits for a reseed that an authority [no longer makes while cut off](a-cut-off-authority-acted-alone.md), as its finder had advised. So as written it ends undecided, and only its control exits 0.
With a vote in place of the reseed, the member that was cut off with the authority was still stale for over three epochs after the heal, in two runs of two. We had taken one earlier run for proof that it was not.
In virtual time it was stale if the version was 12 to 17 epochs late. In two of ten later cases it denied an item that all others had shown.

**Cause.** Such a version voids the last updates of the one before. The member asked for them, dropped them, and asked again, so it was never level. From the sixteenth epoch it did not ask. The rest doubt those items and list them again, but the new version's first firm head could come sooner.

**Fix.** A void update that has come is awaited no more. A witness votes for no firm head while it has a live void entry that no head has covered again (`feed/void.go`).

**What failed.** The first half alone turned two of the stale cases into denials. To take void updates as disputed ones left the member stale in all sixteen.

**Cost.** Only after a version that is twelve epochs late: all nodes were in doubt for under 2 s. If an item cannot be listed again, they are until it expires.

**Test.** `TestAVeryLateVersionStrandsNoMemberThatHadIt` (internal/lab/ambush). The ported script passes, also with a wiped member and at 18 epochs.
