# A fetch of missed listings ended while some were undecided (D31)

**Found by** a tester, on real processes, attacking the fix for N17.

**How it showed.** Two of six members missed 20 listings. As they returned, two others were briefly out of reach. The first two never remembered those listings.

**Cause.** A fetch was done once two thirds of those asked had answered. Of three answers one lacked the listings too, and three were needed.

**Fix.** A fetch is done only if no note, seen or unseen, could have enough witnesses with those that went unheard. Otherwise the node takes what is agreed, and asks again, also after a restart.

**Cost.** While the unheard could decide some note, the whole fetch is repeated, at intervals that double up to an hour. In a busy network that can keep up the fetch's 128 KiB a second.

**Test.** `TestAFetchGoesOnWhileTheUnheardCouldDecideAListing` in `internal/node/remember`.
