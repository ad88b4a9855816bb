# A late version voided true certificates (O405)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A version that let one of five members leave was submitted three epochs late, to a member that had just restarted. `verify` then refused 19 of 20 certificates that it had passed before.

**Cause.** The verifier counted only the jurors who kept their keys in the version that was due. It did so even where the file's own head showed that the old version had still been in force.

**Fix.** A dropped key counts if the file has a true head of the certificate's epoch or later, or if more voters keep their keys than may lie. Heads were already judged by that second rule.

**Tests.** `TestALateVersionThatDropsAVoterVoidsNoCertificate` and `TestTwoVotersOfFiveMembersWhoKeepTheirKeysIncludeAnHonestOne` (internal/verify).

**Cost.** None that we know of. Both grounds show that an honest member signed under the old version at that time.

**What remains.** If a late version gives three of five members new keys, a head with four signers has only one that keeps its key. One liar with the three old keys could have signed the same bytes, so `verify` refuses it (`TestALateVersionThatReplacesMostKeysVoidsNoHead`, expected to fail).
We did not make stale members refuse a late version, since that is how a network is revived.
