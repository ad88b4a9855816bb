# Founders that started after two reseeds waited for the last one (J1)

**Found by** a model that tested the operator's tools on real processes, and had not written the code.

**How it showed.** Six of seven founders first started under version 3. They were not ready, and signed no tally, until the seventh came.

**Cause.** A first start counted as whole only under version 1.

**Fix.** So does one under a roster that nobody has joined or left, once the node is current and has seen no update from before its start.

**Cost.** None. Unlisted mail is still `stale` for the first four epochs.

**Test.** `ambush.TestFoundersThatStartAfterTwoReseedsNeedNotWaitForTheLast`.
