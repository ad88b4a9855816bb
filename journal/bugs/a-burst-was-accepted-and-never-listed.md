# A burst was accepted, and never listed (K6 = P12): narrowed

**Tests:** `TestABurstOfCampaignsIsPushedBack` and `TestABurstOnSharedCoresIsListed`, in `internal/lab/sim`; `TestMailThatMostPeersGetIsNotHeldBack`, in `internal/core/flow`.

**How it showed.** Eight peers took 32,000 campaigns in four seconds, and 21,024 were not listed in two epochs. No machine was full.

**Cause.** Three constants bound before the hardware did. Once every holder was a few times above the planned level, the ration took
real items for junk. Voters fetched 16 proofs at a time, so ballots of 512 sank. And new reports had 200 ms of each second.

**Fix.** Where most peers are above the planned level, three quarters of the median peer's takes its place; liars are too few to be the median.
A juror that serves quiet proofs in time is asked for up to 256 at once. New reports may take 400 ms a second, and
after a full tick that was on time they get a second budget. All 32,000 are now listed in time, and saved.

**On shared cores.** The scene `overload`, with 24 processes on five cores, still never listed 34 of 200 followed campaigns. Simulated at half that size, the last items were listed after 22 s.
Each had been listed with four holders, and the recounts for the fifth took as much of the jury as the listings that still waited. But 4 is within 25% of 5.
So a congested member puts off a recount that would add a quarter or less, where counts are exact. All 12,000 are now listed in time. The scene has not been run again at its size.

**Under protocol 6** that test passed or failed by chance: its slowest listings took 17 to 22 s, where 20 are allowed. Charging each simulated price to its caller showed
that 43% of all CPU was jurors verifying reports which the same peer's member had just verified, to prove them. A juror now asks its member first.
The slowest listings of two seeds went from 21.7 and 20.8 s to 14.0 and 13.7. Among 1,000 peers a juror's member has few of its reports, so there this gains little.

**What is open, and why no rule ends it.** Every honest member must verify a report before it counts it. A node must take 1,000 fingerprints a second, and promise 1 is owed for those that it refuses too.
So on machines that cannot verify that much in two epochs, some are late or lost whatever is done. `TestABurstBeyondTheHardwareIsListed` is **expected to fail**.

**Not taken.** Refusing mail while reports wait: it listed less than no refusal did.

**Cost.** Whoever mails most relays can grow the list at the jury's full speed, and not only at the planned rate. Beside a lying third, a sixth of the relays will do:
that looks just like real mail at three quarters of the honest ones, with the liars silent. A lower quantile than the median would bring this bug back whenever a third are down.
While members are congested a count can stay a fifth below what they know.
Liars can cost a fast machine 0.9 of a core, and not 0.5. A burst beyond the hardware is still accepted, and partly lost.

**Found by** a review of `2365766`.
