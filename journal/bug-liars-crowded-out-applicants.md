# Lying members crowded applicants out of the ballots (R17)

Tests: `service.TestLyingMembersCannotCrowdOutApplicants`. **Still open:** `TestLyingMembersCannotCrowdOutOtherMembers`.

**How it showed.** With 20,000 liars asking to move, the ballot had 14 of 100 applicants.

**Cause.** A ballot has 2,000 requests, and took them in random order.

**Fix.** The kinds of request take turns, and so do the givers of invitations. Putting joins and returns first would have let dropped liars, or a lying giver, crowd out the rest.

**What remains.** Over 2,000 liars can still delay an honest member's request of the kind that they make. Putting last those who were lately granted one does not help:
a liar that asks too few authorities is never granted anything, and still takes a place on their ballots.

**Cost.** None that we measured.

**Attacked.** We looked for an order that passes the open test, and there is none: the liars' requests and the honest ones are alike in all that an authority sees, and a version has no room for them all. With 20,000 liars an honest move takes ten versions on average.

**No full fix is possible.** With no order to go by, only a ballot with room for every request would do. A move takes about 160 bytes of a version's difference, so the test's 20,100 need 3.2 MB, and a difference may have 2 MiB. A third of 400,000 peers would need ten times that.
To take the longest waiting first would bound the wait, but each authority has its own times of arrival. Liars who ask different authorities, and so are never granted anything, would then head every ballot for good. In the present order nobody can stay ahead.

**Found by** an outside review of `2365766`.
