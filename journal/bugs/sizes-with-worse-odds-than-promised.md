# Some sizes had worse odds than were promised (count-3, N33)

**Found by** a model that tested the guards against liars, and had not written them; N33 by one that judged the known issues again.

**How it showed.** By arithmetic, a rare item was listed with odds of up to 2.3e-4, where 1e-4 is promised, at 178 of 365 sizes. And a jury that liars could hold by luck got only a warning.

**Cause.** The rate followed a curve that was checked at five sizes. Trials need small juries.

**Fix.** The rate rises by hundredths until the odds hold. A small jury is refused by `init`, `draft` and `vote`, and a standing vote for one is not carried. Only `init --local`, and a network that has one already, can have one. N33 stays open for the luck that the default sizes leave.

**Tests.** `TestTheOddsHoldAtEverySize` (internal/lab/odds), `TestAVoteMakesNoJuryThatLiarsCouldHold` (internal/authority/change).

**Cost.** 2% more reports among 200,000 peers, 9% among a million, and none more among 100,000 or 400,000. A network of over 35,000 gets the new rate with its next version.
