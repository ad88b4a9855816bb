# Old reports cost their holders nothing (W17)

**How it showed.** Under claims, liars added three backdated claims to each report that they saw. They had 13,708 of 13,800 such items listed, against 1,485 with fresh claims.

**Cause.** Since [W14](five-ways-through-the-window.md) only a proof's fresh holders paid. Those were honest, so the median peer's level rose, and the ration with it.

**Not chosen: charging every holder again.** The attack has a mirror, with one liar's fresh claim and three honest old reports. Say that a fresh report costs f and an old one o, and a third lie.
A price passes up to three times the median. Stopping the first attack then takes f < 2o, and stopping its mirror f > 4.5o. So no weights do. With every holder paying alike, under one name, the mirror listed 13,685 of 13,800.

**Fix.** A holder pays for an old report under a second name, which has no bearing on the median. Offers use those names, so a choice is among all holders again, and W15's rule is gone.

**Cost.** Liars have twice the names. They can also make honest holders' second names loud, within the ration, and so delay a slow campaign. That has not been measured.

**Tests.** `TestLiarsCannotListAllMailAtItsHoldersExpense`, and its mirror `TestLiarsCannotListOldMailAtItsHoldersExpense`, in `internal/lab/ambush`.
