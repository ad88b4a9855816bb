# Lying members crowded applicants out of the ballots (R17, D62)

Tests: `service.TestLyingMembersCannotCrowdOutApplicants`, `registry.TestLyingMembersDelayARequestOnlySoLong`. **Still open:** `TestLyingMembersCannotCrowdOutOtherMembers`.

**How it showed.** With 20,000 liars asking to move, the ballot had 14 of 100 applicants.

**Cause.** A ballot has 2,000 requests, and took them in random order.

**Fix.** The kinds of request take turns, and so do the givers of invitations. Putting joins and returns first would have let dropped liars, or a lying giver, crowd out the rest.

**What remains.** Over 2,000 liars can still delay an honest member's request of the kind that they make. Putting last those who were lately granted one does not help:
a liar that asks too few authorities is never granted anything, and still takes a place on their ballots.

**Cost.** None that we measured.

**Attacked.** The order was that of the keys, masked by the version's digest, and so the wait had no bound: among 20,000 liars the unluckiest of 100 honest moves missed 53 versions in a row.
Liars can also choose their keys (D62). With a ballot's worth that first differ from the victim's at each of seven bits, it is ahead of them all in one version of 128. In the test it missed all 200.

**Fix for that.** Members stand on a circle by a hash of their ids, and each version begins 0.618 of a turn further on. The longest wait among 20,000 liars is now 12 versions, where taking strict turns would give 10, and chosen keys gain nothing.
Authorities of different releases cut a list of over 2,000 differently, and then grant fewer.

**No full fix is possible.** The liars' requests and the honest ones are alike in all that an authority sees, so only a ballot with room for every request would do.
We tried that: with room for 20,100 the open test passes, but the version cannot travel. Its difference has 3.2 MB, or 7.7 MB if the liars choose long addresses, and the limit is 2 MiB. A third of 400,000 peers would need 50 MB, at every peer and in every version.
To take the longest waiting first would not do either, since each authority has its own times of arrival. Liars who ask different authorities, and so are never granted anything, would head every ballot for good.

**Found by** a review of `2365766`; D62 by reading the code.
