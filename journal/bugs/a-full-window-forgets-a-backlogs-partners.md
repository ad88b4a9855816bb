# A full window forgets the copies that a backlog needs (S210): open

**Found by** a model that stressed real processes, and had not written the code. It killed seven nodes that had a backlog and a full window, and 558 of 101,260 confirmed campaigns seemed never to be listed. It compared only totals.

**Cause.** A full window takes no report beyond its relay's share. Members then have that report only until its delivery ends. A copy that came in the same second at another relay, and waited there for five epochs or more, finds nothing to count with.

**Reproduced** on whole peers, in virtual time. Five relays take 1,000 fingerprints a second each for 400 s. Two then save 100 campaigns, of which two more have confirmed copies behind a cut. All lose power, and return six epochs after the copies came. None of the 100 is listed.
With the window's memory cut to 2,000 reports, among seven, 139 of 200 were lost, and none if the window was not full. Copies that were four epochs late were still listed.

**A wrong guess.** Our first two scenes at the true size passed, though the window was full and dropping reports. Shares are given anew for each twenty-fourth of the window, and the campaigns had come early in one.

**Test.** `TestAReportBeyondItsShareAwaitsThoseThatCameWithIt`, in `internal/core/window`, is expected to fail. The scene on whole peers takes 7 GB, so it was kept only as a patch.

**Not fixed here.** A member cannot keep what it has no room for. The holder must keep it, or refuse the mail, as in [the counting plane of streams](../../docs/protocol-counting.md). The scene passes in that build.
