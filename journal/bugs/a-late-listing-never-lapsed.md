# A late listing never lapsed once the bar had risen (W302 = H300)

**Fixed.** **Found by** two models that had not written the code, apart from each other, on real processes.

**How it showed.** A relay was cut off with a campaign's fourth copy, and a join raised the bar from 4 to 5. The campaign then got a new `reported` entry in every second epoch, for 100 epochs.

**Cause.** A late entry is judged by the bar of its jury's epoch. A `reported` entry was worth less than the old epoch's bar, which the proof reached. So the prover always saw a status to raise, and the jurors never saw a repeat.

**Fix.** Once an epoch has closed, a later entry covers its whole count.

**Cost.** That listing stays `reported`, though it had reached the bar of its own time.

**Test.** `TestALateListingLapsesThoughTheBarHasRisen`.
