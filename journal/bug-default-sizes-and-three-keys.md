# The default sizes were too small for real mail's three keys (N45): narrowed, with N80 open

**Tests:** `TestTheDefaultSizesCarryThreeKeysAMessage`, in `internal/lab/sim`, passes.
`TestTheDefaultSizesHaveRoomForALargeRelaysThreeKeys`, in `internal/core/member`, is **expected to fail**.

**How it showed.** The brief's 50,000 messages an hour are 39 keys a second, and the defaults plan for 14. With that much mail and a flood of claims,
595 of 9,998 items with busy holders were late among 1,000 processes.

**Cause.** The ration called holders loud by the planned rate alone. Ordinary relays were above it, so their campaigns waited behind junk.

**Fix.** None of its own. Since [the burst's fix](bug-a-burst-was-accepted-and-never-listed.md) the ration follows the median peer.
The test fails at `2365766` and passes now. It plans a third fewer listings for each peer than the default does: at the exact proportion, 18 peers passed at both commits.
The run at 1,000 has not been repeated. Its machines were 82% busy, and one peer was stale for 15 s, which no size mends.

**What is open (N80).** A flooded member has room for 462 reports a second from one holder. That is 33 times 14, but only 12 times 39.
A relay with more has its further reports refused, so those of mail that nobody else has may never be `saved`. Its reports of campaigns are still
[taken beside the other holders'](bug-a-crowded-out-holder-was-never-counted.md). A network can set `planned_mail=39`.

**What was tried.** With 39 as the default the member's test passes, and slow peers still bear a flood. But each limit on what liars can store grows 2.8 times:
`TestAMateCannotFillTheDisk` fails, and memory is tight sooner, when [every holder's room shrinks](bug-liars-filled-a-members-memory.md) to far less than it has now.
A liar looks just like a large relay, so room for one is room for a third of the peers. Rooms that follow what a holder sent before the flood would not help, as liars can flood from the start.

Raising only the rooms, to the 1,050 a second that a node takes, passes all of the member's tests. It was not kept, for two reasons, both by arithmetic. Those reports would be stored, and still not saved:
batches go quietest first, and liars at 462 a second each fill them all. And a third of 1,000 peers could then fill about 1 GiB of each member through its paths alone. That makes memory tight, and an honest holder's room falls from 2,900 an epoch to 300.
Nothing is left to try but larger sizes, on larger machines.

**Found by** a run on real processes.
