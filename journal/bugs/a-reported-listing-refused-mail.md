# A listing that was only `reported` refused mail (F12)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A remembered spam was listed again, below the bar, and got 550.

**Cause.** The finding took its score from the memory and its count from the live listing. The milter refuses whatever spam has a count.

**Fix.** A finding from the memory has no count.

**Test.** `TestAMemoryTakesNoCountFromAListingThatIsOnlyReported`.

**Cost.** None.
