# Full machines forgot reports before the rest had come (P12, L130 e, U3)

**[Spares](../spares-with-no-window.md) have since replaced the rules below,** and all of these tests pass.

**Found by** a model that tested late mail, and had not written the code.

**How it showed.** With no window, four relays confirmed 8,000 campaigns in a cut. After a reseed and many kills during the backlog, 777 were never listed, and 2,007 when we ran it again.

**Cause.** By reading: a member forgets an epoch's reports after four more, so holders whose reports are saved further apart than that never meet. An ambush shows it without any restart.

**Fix.** While its machine is full, or it has arrears, a member keeps old reports for up to 16 more epochs, within 192 MiB.

**Still open.** Those reports are not handed to a new roster version, and a calm member does not wait for a relay that is cut off. To keep them for that would be a window.

**Tests.** `TestFullMachinesKeepReportsForThoseThatComeVeryLate` (`internal/lab/ambush`). `TestAReportThatIsEightEpochsLateMeetsThoseThatWereInTime` is expected to fail.

**Cost.** That memory, and as many more files of the log.

**L130 e still shows.** Among 36 nodes on one core, with two outages, 30 items were never listed. The eight that we saw shared one restarted holder. Another run had 15, and one before these fixes 138. Restarted holders accepted the mail of ten late items 9 to 30 s after their start, following refusals and timeouts. Those never listed are not traced.

## Calm machines too

Those items [have since been traced](a-holder-took-its-copy-too-late.md), and had another cause.

A member now also keeps old reports while any neighbour is silent, so the test of eight epochs passes. In a large network that is nearly always, and costs up to those 192 MiB.
`TestAReportThatIsThirtyEpochsLateMeetsThoseThatWereInTime` is expected to fail: any bound on the memory leaves some cut that is too long.
