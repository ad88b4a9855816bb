# The default sizes were too small for real mail's three keys (N45, N80)

**Tests:** `TestTheDefaultSizesCarryThreeKeysAMessage`, in `internal/lab/sim`, passes.
`TestTheDefaultSizesHaveRoomForALargeRelaysThreeKeys`, in `internal/core/member`, and `TestALargeRelayIsSavedThoughLiarsFloodAtJustUnderItsRate`, in `internal/lab/sim`, pass since the last change below.

**How it showed.** The brief's 50,000 messages an hour are 39 keys a second, and the defaults plan for 14. With that much mail and a flood of claims,
595 of 9,998 items with busy holders were late among 1,000 processes.

**Cause.** The ration called holders loud by the planned rate alone. Ordinary relays were above it, so their campaigns waited behind junk.

**Fix.** None of its own. Since [the burst's fix](a-burst-was-accepted-and-never-listed.md) the ration follows the median peer.
The test fails at `2365766` and passes now. It plans a third fewer listings for each peer than the default does: at the exact proportion, 18 peers passed at both commits.
The run at 1,000 has not been repeated. Its machines were 82% busy, and one peer was stale for 15 s, which no size mends.

**What was left open (N80).** A flooded member has room for 462 reports a second from one holder. That is 33 times 14, but only 12 times 39.
A relay with more has its further reports refused, so those of mail that nobody else has may never be `saved`. Its reports of campaigns are still
[taken beside the other holders'](a-crowded-out-holder-was-never-counted.md). A network can set `planned_mail=39`.

**What was tried.** With 39 as the default the member's test passes, and slow peers still bear a flood. But each limit on what liars can store grows 2.8 times:
`TestAMateCannotFillTheDisk` fails, and memory is tight sooner, when [every holder's room shrinks](liars-filled-a-members-memory.md) to far less than it has now.
A liar looks just like a large relay, so room for one is room for a third of the peers. Rooms that follow what a holder sent before the flood would not help, as liars can flood from the start.

**Simulated since.** The liars ran the honest program, as relays with a little less mail than the large one. Batches go quietest first, so theirs went first.

| peers | keys a second: the relay, each liar | change | followed reports saved |
|--:|--:|---|--:|
| 24 | 1,000, 900 | none | 52% |
| | | rooms of 1,050 a second | 52% |
| | | `planned_mail=39` | 95% |
| 48 | 440, 400 | none | 84% |
| | | twice the rate of batching | 100% |

So the limit that binds is that on batches, and it binds below 462. Since homes have twins every report is batched twice, and by arithmetic liars can fill the batches from 231 a second each.

**Twice the rate** was not kept. Three tests of floods on slow peers pass with it, but it doubles what any flood costs every member in work and disk, and `TestAMateCannotFillTheDisk` fails.
That trades a rare relay's receipts for every slow peer's staying current, and has not been measured on real processes. Batching loud holders' copies last would cost nothing, but liars can send only what is at home.

**Why room for one is room for all.** Such a liar sends what an honest relay with its mail would. So to save all of one relay at 1,050 a second, a committee must save as much for a third of the peers.
Among 1,000 that is 15,000 reports a second at each member: a third of a core, 1.6 MB/s, and 850 MiB at the least, which makes memory tight. Only larger sizes, on larger machines, can do that.

**Fix of N80.** We took that trade after all, together with [seals](../seals.md), which spare a flooded committee the batches that retries made.
A holder's room is 75 times the planned mail, which is all that a node takes. A member batches 40 times the planned mail, but its bursts are no larger than before, so `TestAMateCannotFillTheDisk` stands.
Among 36 simulated peers, with the relay at 440 keys a second and each liar at 400, 75% of the followed reports were saved at 958722a, and peers received 826 kB/s. Now all are, for 423 kB/s.
We did not measure the larger limits apart from seals. The tests of floods on slow peers and thin lines gave the results that they had.

The limit has moved, and is not gone. By arithmetic, liars who batch nothing fill the honest members' batches from about 530 keys a second each, where it was 231. A relay that is louder still then waits behind them.
What liars can have a member write grows 2.4 times, up to the same bound on memory.

**Found by** a run on real processes.
