# A peer that had been outvoted could believe its list before it was synced (P32)

Test: `feed.TestAPeerThatWasOutvotedDeniesNothingThatItHasYetToSync`.

**How it showed.** Only in that test. A peer doubted its list for want of a disputed update. It took that, and was level and out of doubt while the update still waited for the disk, and so was not listed.

**Cause.** The end of that doubt gave the list no gaps. The wait for the absent, which does, covers it at all other times. But that had just expired, and begins again only with the next look at the neighbours.

**Fix.** The end of either doubt gives the list gaps until it is synced.

**Cost.** Two round trips and a sync, in that rare case.

**Found by** a review of the fix for [P28](a-doubt-ended-before-the-gaps-were-shown.md).
