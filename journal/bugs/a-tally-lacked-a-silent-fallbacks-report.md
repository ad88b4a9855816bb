# A tally lacked a report that only a silent fallback had (P16)

**Found by** a model that judged the known issues again, and had not written the code. It split P16 into a part that needs liars and one that needs none.

**How it showed.** In the simulator, a twin saved a report that had not reached the home, and was then cut off with its holder. The home signed 0, and the tally was not stale.

**Cause.** A fallback with no report said nothing, so the asker could not tell it from one that was cut off.

**Fix.** A fallback's member that has caught up answers even with nothing. A count takes over a quarter of each fallback.
The trial patch wanted half, which by its author's arithmetic makes 29% of tallies stale while a third are silent. A member that has caught up is level with most of its mates, so fewer will do.

**Cost.** One short answer for each question to a fallback. An item's tally is stale while any of its six committees is nearly all away, or catching up.

**What is left.** Five liars and four honest members of sixteen sign a receipt, and the four go down. The other seven, and the asker, get the same bytes as when the four are silent liars and there is no report.
So any rule that is stale in the first run is stale whenever a quarter of a committee is silent: the other trial patch made 95% of tallies so under a silent third, and all of them with one member of three down.
A saved report must be shown to survive a third of its committee, so that rule stays out. A report that no member outside its signers has yet heard of, when all those fail, is missed in the same way.

**Tests.** `ambush.TestATallyHasAReportThatOnlyAnUnreachableFallbackSaved`, and the end of `core/inquiry/testdata/tally.txt`.
