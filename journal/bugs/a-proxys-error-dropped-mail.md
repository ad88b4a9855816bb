# Behind a proxy, the milter kept no mail while its node was down (C402)

**Found by** a model that had not written the code.

**How it showed.** Twenty messages met a 502, and never counted. Of 1,520 that were already kept, 434 were deleted.

**Cause.** Any status was taken for the node's own, final answer.

**Fix.** An error that is not in a node's form is no answer, but for a 400 or a 413, which would never pass.

**Cost.** None.

**Test.** `scan.TestAProxysErrorIsNoAnswer`.

Another model then found that a proxy's 502 in JSON still passed for the node's own answer (O411). A node never gives 502 or 504, so those are now foreign whatever their form: `client.TestAGatewaysErrorIsForeignEvenInANodesForm`. A proxy's 503 in a node's form is still believed.
