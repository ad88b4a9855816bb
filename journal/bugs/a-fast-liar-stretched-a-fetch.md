# A fast liar stretched a fetch of missed listings (L32)

**How it showed.** One member of seven answered at once with three full pages of junk for each of the 1,024 parts. After two minutes the node that asked was at part 27, and had none of 20 listings. The fetch would have taken 77 minutes.

**Cause.** A witness paid only for the time in which it answered. The wait for the fetch's 128 KiB a second, which all witnesses share, was free. Many empty pages did the same as junk.

**Fix.** A witness has credit for 768 KiB, and earns 24 bytes for each note that is believed, which no liar can bring about. It is given up when that is spent.

**Test.** `TestFastLiarsDoNotStretchAFetch` in `internal/node/remember`.

**Cost.** Each liar that is asked can still add 6 s to a fetch, and cost twice what an honest witness does. An honest member with over 65,000 notes that too few others have counts as unheard.

**Found by** a tester, on real processes, attacking the fix for [D33](a-slow-liar-stretched-a-fetch.md).
