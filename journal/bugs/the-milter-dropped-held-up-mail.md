# The milter deleted kept mail that a cut had held up (C309)

**Found by** a model that had not written the code.

**How it showed.** About 60 of 6,000 kept messages had no holder after a cut of over an epoch between the milter and its node.

**Cause.** The wait is written into the request before it leaves. The node refused what was an epoch older than that, and the milter took the refusal as final.

**Fix.** A refusal that took over half an epoch is not final.

**Cost.** None.

**Test.** `scan.TestKeptMailThatWasHeldUpOnItsWayIsSentAgain`.
