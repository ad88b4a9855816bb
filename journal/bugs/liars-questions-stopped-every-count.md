# Liars' questions kept every honest member from signing a count (L14)

**Test:** `TestQuestionsOfAnItemThatGrowsStopNoCount`, in `internal/lab/ambush`.

**How it showed.** Five lying members of 16 asked about an item that nobody held, and claimed it while their questions waited for the roll.
None of the 11 honest members then signed a count for an honest asker, so every tally of that committee was stale for as long as the liars liked.

**Cause.** A question is charged for the reports that its item has when it comes. If there are more by the time of the count, they are all sent again.
Nobody was charged for that, and the questions waited for it in one line, where an honest one expired.

**Fix.** Once the roll is over, questions wait in a fair queue, and each sender is charged for what its counts take.

**Cost.** Up to 4 MiB for that queue.

**Found by** a search of the new kinds of message for work that no sender is charged for.
