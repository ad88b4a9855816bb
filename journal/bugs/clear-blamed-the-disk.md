# `clear` blamed the disk for a cut (C308)

**Found by** a model that had not written the code.

**How it showed.** After 10 s it said that the node was held up, though the request was taken.

**Cause.** The two routes did not declare that they wait 15 s by design.

**Fix.** They do.

**Cost.** None.

**Test.** `api.TestARequestThatCannotSpreadIsSaidToBeOnThisDisk`.
