# A reported phish of cleared mail stayed cleared (C304, C305)

**Found by** a model that had not written the code.

**How it showed.** A copy of a cleared newsletter linked to another domain. Neither the operator's report marked it (C304), nor the network's listing of its template (C305).

**Cause.** Only the network's listing of the exact key could outweigh a clearing.

**Fix.** In the [one verdict](../one-verdict.md), any key that would make the message spam does, in either view, unless that key is cleared itself.

**Cost.** None.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`.
