# One slow liar stretched a fetch of missed listings to hours (D33)

**Found by** a tester, on real processes, attacking the fix for N17.

**How it showed.** One member of seven gave empty pages, each for 1/1024 of the hashes and in 13 s. After two minutes the fetch was at part 9.

**Cause.** A witness had 15 s anew for each part.

**Fix.** It has 15 s for all parts together, and a millisecond more for each note that is believed. Each retry allows longer, so honest members on slow lines are heard in the end.

**Cost.** Such members may be dropped from a first fetch, which is then repeated.

**Test.** `TestSlowLiarsDoNotStretchAFetch` in `internal/node/remember`.
