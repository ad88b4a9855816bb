# A follower denied a listing while all its hosts said `stale` (P36)

Tests: `follower.TestAFollowerDoubtsWhileItsHostsAwaitTheAbsent`, and `TestAFollowerIsSoonSureAfterAStall` for the cost.

**How it showed.** Eight of 24 members and a follower were cut off. The rest listed a campaign and crashed, and five came back with old disks. Every member said `stale`, and the follower `not_popular`. So it did after one split and a roster change, with no disk lost.

**Cause.** A member that kept running says that it has lost nothing, [even while it doubts its list](old-disks-denied-listed-items.md). Members weigh that against the whole network.
A follower replaces dead hosts, so its twelve are a sample of those who are present.

**Fix.** A member that doubts its list vouches to no guest. A follower whose list has been old forgets what its hosts said, and asks again.

**On the way.** A tester of this fix found that after a cut of 4 s a follower's list was never old, so it never asked. Now its hosts' heartbeats say that they doubt, and it doubts while over half of them do (`TestAFollowerThatMissedNoCheckpointDoubtsWithItsHosts`).
Exactly half would let six lying hosts keep it in doubt. One that started as a cut began is [P39](a-second-outage-did-not-renew-a-doubt.md).

**Cost.** A follower now doubts for as long as half of its hosts do. After a stall it is stale for one more comparison, of up to 3 s.

**Found by** two testers, on real processes.
