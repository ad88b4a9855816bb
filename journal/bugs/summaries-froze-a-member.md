# One lying mate froze a member with Summaries (A2)

**Tests:** `TestSummariesFreezeNoMember` in `internal/lab/ambush`; `TestNobodyWaitsBehindAFewCostlyMessages` and
`TestABatchThatIsMarkedLoudWaitsForTheDiskToo` in `internal/core/flow`.

**How it showed.** A mate sent 8,000 batches of known reports, and then 4,000 Summaries in one frame. One tick took 7 s.
On real processes the two victims were `stale` in 8 of 12 lookups.

**Cause.** Each Summary sorted every name of the set, the dismissed ones included, and was charged only for the bytes of its answer.

**Fix.** A Summary is charged for every name. Names are kept sorted, so that even one Summary of the largest set is short.
A search of every kind of message for the same fault found three more:

- A queue of under 4 KiB was served in order of arrival. So 30 costly Summaries kept honest gossip waiting for seconds.
  Senders now take turns as soon as a class has used up its allowance.
- A batch that was marked loud did not wait for a slow disk.
- A short offer made a juror price a long waiting proof again. A proof is now priced once in a tick.

**Cost.** 16 more bytes of memory for each batch and update that is kept.

**Found by** a review of `2365766`.
