# Some answers mixed two moments (D58)

**How it showed.** Only in a test, which changes the node between two of a handler's reads. A certificate, a search, the whole list, a scan or an answer on the DNS or Pyzor port then lacked an entry, and was not stale.

**Cause.** The standing, the list's doubt and its entries are read apart, so that no lookup waits for a tick. Each handler had its own order, and only some read again after an expiry.

**Fix.** Every answer that rests on the list comes from `answer.Read`. It takes the standing and the doubt, lets the handler look, and starts again if the standing has changed or the list has lost an entry meanwhile.
A list that has only grown still has all that the standing vouched for. A tally reads no list, and takes the same standing before and after its question.

**What would not do.** Reading the doubt again afterwards misses an entry that is withdrawn and seconded in between, so the list counts its losses. Starting again after any change would never end under a flood.

**Cost.** Five more turns at the list's read lock for each answer. Those that are under way as an epoch turns are made twice.

**Test.** `TestNoAnswerMixesTwoMoments`, in `internal/node/api`, puts two steps of the node between every pair of reads.

**Found by** a review of the fix for [P28](a-doubt-ended-before-the-gaps-were-shown.md).
