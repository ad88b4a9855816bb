# Catching up took a minute on idle cores (G5, U18)

**Found by** a model that ran networks with five-minute epochs on real processes, and had not written the code.

**How it showed.** After one disk had been lost, a restart of all seven left tallies stale for 60 s, on 0.2 cores. Another such model saw a wiped member among 36 take as long after two roster changes.

**Cause.** Where two partners' sums differ, a keeper pages through the whole shelf, and rests after each page without news. The sums differ for good once a wiped holder has signed a claim again, and between committees after a change.

**Fix.** While tallies wait for it, under the version in force and on a machine that has time, a keeper takes only one rest in eight. Summing by item and holder would end the difference, but would hide a claim that was signed again under a new key.

**Cost.** Such a keeper asks for pages up to eight times as fast.

**Test.** `window.TestShelvesThatHardlyDifferHoldUpNoRestart`.
