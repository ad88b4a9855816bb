# A proof that juries kept dropping was given up (K306)

**Fixed.** **Found by** a model that had not written the code, by reading. We then staged it in virtual time.

**How it showed.** Late mail was saved after all members had restarted, and no jury listed anything for 40 epochs. The mail was not listed afterwards.

**Cause.** Jurors say nothing to a repeat, so a prover that may have missed a listing took eight epochs of silence for their answer. Jurors that have dropped the proof say nothing either.

**Fix.** It looks for such items again after eight epochs, and then after waits that double. [It had to stop](a-slow-peer-never-gave-up-a-doubtful-proof.md) while a jury could lose its memory for good. Jurors now [get that back](../what-has-been-listed.md).

**Cost.** Up to eight more sweeps in a week, at a member that has given something up. After a long overload, such an item can wait as long again.

**Test.** `TestAProofThatJuriesLongDroppedIsListedInTheEnd`.
