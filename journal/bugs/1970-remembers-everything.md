# With a clock at 1970, every item was remembered (D11)

**How it showed.** A running node's clock was set to the first week of 1970. For the 4 or 5 s until it was stale, it said of any item that it had been listed, which marks mail.

**Cause.** "No note" was the time 0, and that was then less than seven days ago.

**Fix.** `Search` and `Keep` test for it.

**Test.** `TestAClockAt1970RemembersNothingThatWasNeverListed` (`internal/node/remember`).

**Cost.** None.

**Attacked.** The fix was undone, and the test failed for its reason. It held.

**Found by** a review of `2365766`.
