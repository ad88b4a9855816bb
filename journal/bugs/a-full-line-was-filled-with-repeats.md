# A full line was filled with repeats (L15)

**Test:** `TestThePlannedMailFitsLinesThatCanCarryIt`, in `internal/lab/sim`.

**How it showed.** With [late batches](late-batches-multiplied.md) mended, that test passed or failed with any change to the core. When it failed, 26 peers
on lines of 3 Mbit/s saved 52% of their reports, 1,605 of 2,912 items were late, and every peer was stale.

**Cause.** Only the link knew that the line was full. Heartbeats pass its queue, so the round trip stayed at 200 ms while batches waited for seconds.
Shares, which only save time, took three times the bytes of the batches, and filled the line. Then:

- announcements passed the late batches, so members fetched what was on its way. While a tally's question waited, they asked one more mate in every tick. Five in six of a member's batches were such copies;
- holders retried, and later ranks proposed, before the first try could have ended.

**Fix.** A peer is congested for 10 s after most of its links have held something up for 750 ms. It then sends no shares, stands back from batching at once,
waits 2 s before it fetches a batch, hurries no fetch, and waits four times as long before it proposes or retries.
All reports are now saved, and all items listed in time, on lines of 2 Mbit/s too. There each part but the standing back is needed; that one is at 1.7 Mbit/s.

**Cost.** On a congested peer a listing waits for a batch, a lying proposer costs four times as long, and liars who hold up a fetch can keep it from signing a count.
Liars can congest a peer only by filling its line or its processor: their own links are too few.

**Found by** CI.
