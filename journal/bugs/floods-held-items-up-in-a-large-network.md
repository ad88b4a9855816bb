# Floods held items up in a large network (N27): a delay, with no broken promise shown

**Test:** `TestASliceListsEveryRealItemUnderJunk`, in `internal/lab/sim`.

**How it showed.** Under `junk` at 400,000 peers, 14 of 253 real items were unlisted when the run ended, 25 to 37 s after their proofs.
Promise 1 allows ten minutes, and no run came near that.

**Cause.** A new jury knows nobody as loud, so real items share its time with junk until the liars have paid for some proofs. Liars who grind names win ties only until then:
each proof that wins makes its holders dearer. A proof that was dropped meanwhile waits for its prover's retries, which are up to 37 s apart.

**What was done.** The node is unchanged. With `--overtime` a slice goes on until its items are listed. In the test, among 15,000 peers, a juror drops 21,000 proofs
for want of room, and a new jury takes over in the flood. All 53 real items are listed with the right count, the slowest after 21 s. Its liars do not grind names.

The test once failed with no promise broken: both of its home's campaigns had been drawn rare, as happens in one run of 16, so there was nothing to judge. A home whose first is rare now gets a popular one too.

**What is not shown.** A run at 400,000, with a jury of 40, still lacked an item 51 s after the last had come. It was stopped there, after half an hour and 8 GiB.
Ten minutes give a prover 18 tries, and the first three left one item in 18. If tries fail independently, that leaves one in 30 million, which is arithmetic and not a run.

**Under protocol 7 (U29).** `tallylab scale junk --nodes 400000 --for 12s --homes 3 --size jury_size=80 --overtime 10m` listed all 128 items with the right count, within about a minute of the ten allowed; the p99 was 53 s. So they are late, and not lost.
But 19% of the answers were stale. That remains, and its cause is not traced.

**Left to try,** for the delay: [handing levels from one jury to the next](../offers.md#what-is-missed).

**Found by** `make scale`.
