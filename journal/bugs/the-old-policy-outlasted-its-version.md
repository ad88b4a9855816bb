# The old policy made listings after it had ended (U272)

**Fixed.** **Found by** the promise check, and traced by a model that had not written the code.

**How it showed.** Twelve members stopped trusting `any-claims`. Of 40 messages that four had just before, 35 got a further `popular` entry with a count of 4 in the new version's epochs, where the bar was 6.

**Cause.** The old version's prover read the new reports off the shared shelves, and its jury still sat. An entry has the bar of its jury's version.

**Fix.** A replaced version's prover leaves its successor's epochs alone. That was the first fix, and left liars free to hand the old jury the same proof. So a juror that has the next version also hears no proof of that version's epochs which only the old bar makes `popular`.

**Rejected on paper.** The old jury could refuse all entries of those epochs. But it alone is at work while a version spreads late, and most of its entries have the same status under both.

**Test.** `TestAnOldJuryMakesNothingPopularUnderThePolicyThatHasEnded`.
