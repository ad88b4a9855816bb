# Late batches multiplied, and the network stayed down (L3)

**Fixed** by [the pace](../pace.md). What follows is from before that.

**Tests,** in `internal/lab/sim`: `TestThePlannedMailFitsLinesThatCanCarryIt`, `TestBusyMachinesCarryTheirUsualLoad` and `TestBusyMachinesRecoverFromAnOverload`.

**How it showed.** 26 peers on lines of 3 Mbit/s saved 30% of their reports. 108 busy peers that were slowed for 15 s never recovered:
3 of 117 later items were not listed, 113 had low counts, and 25% of reports were saved. Once homes had twins, they failed without being slowed.

**Cause.** Work was repeated because it was late. Members batched what a mate's late batch already had. Receipts and recounts
waited behind new reports, so holders and provers tried again. Every rank of a slow jury proposed the same entries.

**Fix.** Work that is under way weighs more than new reports, and recounts have a queue of their own. Once over a third of a committee's
batches overlap, each report is left to one member, and the others step in one by one. A peer whose ticks are too long waits
up to four times as long before it proposes or retries.

**What failed.** Skipping turns, and fetching nothing, while batches wait unread: they gained little, and a liar could have prolonged both.
Standing back after one overlapping batch let one liar delay a committee's receipts; waiting for a third of the mates
to send batches that were mostly repeats was too late on thin lines. Sixteen repeats now count. Holding proposals while updates wait unread,
and putting the twin's batches off, each gained too little to keep.

**Recovery.** After the 15 s all 117 items were then listed, and 91% of reports saved, but 41 counts were late.
These machines have only a few percent to spare, and the work of mending took that: a minute after the relief, a traced peer still had 8,000 copies, probes and retries waiting.

Three more rules for a congested peer were tried. Blaming no committee for a timeout left 24 counts late. With that, making rounds and passing on strays
only once an epoch left 4. Doing neither of those at all passed the test. It was not kept: liars can keep slow peers congested, and saved reports would then never be counted.

Three smaller rules leave one late count. A congested member [puts off small recounts](a-burst-was-accepted-and-never-listed.md), which left 4 counts late.
A congested holder that has lately been overloaded lets each report wait once more before its first retry, as receipts took about as long as the wait for them. That left one or none, by luck.
It also blames no committee for a timeout, which [lookouts](holders-did-not-meet-when-a-home-failed.md) have made safe.
These machines still save under nine reports in ten in time. To make rounds only once an epoch as well passed the test, but [lost saved reports](a-congested-holder-did-not-follow-its-keepers.md), and was undone.

**What is left is want of room.** Even with no overload these machines are congested from 45 s on, as campaigns grow. After one, a traced peer still had 200 reports pending and 8,000 repeats waiting a minute later.
With cores 19% faster those repeats were gone 33 s after the relief, and 99% of all reports were saved. Dropping probes and retries that had waited 5 s saved 84%, and dropping copies too 87%, against 86% with neither.
Both passed the test as it then was, and so did two changes to the jury that hardly act in it. So the late count is luck, and the test now also asks that the last epoch's reports are saved, as they all are with no overload.

Thin lines needed [a further fix](a-full-line-was-filled-with-repeats.md).

**Cost.** Healthy small committees stand back too at times: on `steady` at 24 peers, p99 of `saved` went from 2.4 s to 4.6 s, with a tenth fewer bytes.
After an overload, a report whose receipt a liar has kept is retried up to three quarters of an epoch later.
Retries, probes and copies have a smaller share of a full machine or line. In a crowded committee, a report whose
member lies waits a turn and a half, or more, for its receipt.

**Found by** a review of `2365766`.
