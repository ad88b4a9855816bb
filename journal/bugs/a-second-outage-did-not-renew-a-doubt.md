# A second outage did not renew a doubt (P38, P39)

Test: `ambush.TestASecondOutageRenewsADoubt`.

**How it showed.** Eleven of twelve came back from a power cut, and [doubted their lists](old-disks-denied-listed-items.md). Two epochs later three were cut off, and the rest listed a campaign and lost their disks.
When the first doubt expired, the three said `not_popular`. So did a peer that restarted in a minority, and had no epoch for four.

**Cause.** The four epochs of a doubt counted from the start, or from a lapse of three epochs. A shorter cut began a doubt, but not a new count.

**Fix.** They count from when the peer was last out of touch, or had no epoch yet.

**On the way** (P39, found by two testers of this fix and of P36's). A peer or follower that started as a cut began was vouched for, before its neighbours had noticed. With no epoch its list was never old, so it never began to doubt.
A list that is not current 9 s after the start now counts as old too. Tests: `ambush.TestAPeerThatRestartsInAMinorityAwaitsTheAbsent`, `follower.TestAFollowerThatStartsAsACutBeginsDoubtsWithItsHosts`.

**Cost.** Each cut during such a doubt makes it last four epochs from then.

**Found by** a tester, on real processes.
