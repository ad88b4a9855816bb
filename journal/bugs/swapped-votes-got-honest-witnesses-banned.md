# Two liars could get every honest witness banned (V1)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** Two liars swapped their votes for a head, so that each was false and their sum true. One then replaced its own. The honest gatherer sent a false sum, and was banned: all 134 honest witnesses of 200 within three minutes. It takes a lying program, so it was shown in a test, and not on unchanged processes.

**Cause.** A check of the sum marked each part as proven.

**Fix.** A true sum is used as it is, and proves none of its parts. Each later sum is checked anew.

**Tests.** `TestAnHonestGathererSendsNoFalseSum`, `TestSwappedVotesGetNoHonestWitnessBanned`.

**Cost.** If a false vote follows a true sum, the gatherer checks all of its committee's votes singly, as it always did when the false one came first.
