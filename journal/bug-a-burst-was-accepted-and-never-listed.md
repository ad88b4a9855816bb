# A burst was accepted, and never listed (K6 = P12): narrowed

**Test:** `TestABurstOfCampaignsIsPushedBack`, in `internal/lab/sim`; `TestMailThatMostPeersGetIsNotHeldBack`, in `internal/core/flow`.

**How it showed.** Eight peers took 32,000 campaigns in four seconds, and 21,024 were not listed in two epochs. No machine was full.

**Cause.** Three constants bound before the hardware did. Once every holder was a few times above the planned level, the ration took
real items for junk. Voters fetched 16 proofs at a time, so ballots of 512 sank. And new reports had 200 ms of each second.

**Fix.** Where most peers are above the planned level, three quarters of the median peer's takes its place; liars are too few to be the median.
A juror that serves quiet proofs in time is asked for up to 256 at once. New reports may take 400 ms a second, and
after a full tick that was on time they get a second budget. All 32,000 are now listed in time, and saved.

**What is open.** The scene `overload`, with 24 processes on five cores, still never lists 34 of 200 followed campaigns; it had 36 late.
The cores were half busy over the whole scene, most of which is idle. Simulated at that size, holders slow their reports to what the cores can take,
and the last leave just as their epoch closes; all are listed, the last after 25 s. On slightly slower cores some would never leave. That was not confirmed on real processes.
`TestABurstOnSharedCoresIsListed` is that scene at half its size, and is **expected to fail**.

**Not taken.** Refusing mail while reports wait: it listed less than no refusal did.

**Cost.** Whoever mails most relays can grow the list at the jury's full speed, and not only at the planned rate. Beside a lying third, a sixth of the relays will do:
that looks just like real mail at three quarters of the honest ones, with the liars silent. A lower quantile than the median would bring this bug back whenever a third are down.
Liars can cost a fast machine 0.9 of a core, and not 0.5. A burst beyond the hardware is still accepted, and partly lost.

**Found by** an outside review of `2365766`.
