# Clearing a short bounce cleared the spam in it (F11)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Two members cleared a bounce of one line. The spam that it returned was then delivered as `cleared`.

**Cause.** The first copy key was taken for the message's own, but a short bounce has none.

**Fix.** Such a key clears nothing of the bounce, and `clear` refuses that file. Of a longer bounce it now leaves out the returned message's passages too.

**Test.** `TestClearingABounceClearsNothingOfTheMessageThatItReturns`.

**Cost.** None.
