# The bar followed the versions that were at hand (C4, H17, H14, H5)

**Found by** two models that had not written the code: one tested the clients, and one checked a record against the core's promises.

**How it showed.** A week after two close versions, `verify` refused a true `reported` and passed a false `popular` (C4). A member that had missed seven versions remembered a reported item as popular (H17). A prover took half an epoch to cross the bar (H14). A vote for `any-claims` hid what had been remembered as reported (H5).

**Cause.** The list looked back over the versions that were kept, the prover and `verify` over one, and none noticed a missing one. The lookup went by the present policy.

**Fix.** All use one function of a span of versions. Where the span is not whole the bar is unknown, and no count reaches it. `verify` then rebuilds older versions, or says which it lacks. The lookup always looks for both notes of a claim.

**Tests.** `TestACertificateKeepsItsStatusInAllLaterVersions` (internal/cli), `TestABarIsUnknownWithoutTheVersionsThatLinger` and `TestABarThatLingersOverTwoVersionsIsARung` (internal/rules), `TestWhatWasReportedIsRememberedWhateverIsTrustedNow` (internal/node/api).

**Cost.** A folder that lacks the versions of the 13 epochs before a listing by claims cannot verify it. Under `any-claims`, a lookup of a claim searches the memory twice.
