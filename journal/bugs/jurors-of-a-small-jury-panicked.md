# Jurors of a small jury panicked (J43 = F60)

**Found by** a model that tested upgrades and cuts on real processes, and by one that tested the connectors. Neither had written the code.

**How it showed.** Of seven members that were upgraded in turn, or cut off and healed in turn, one to five stopped ticking.

**Cause.** A juror tells the first twelve ranks of what waits. Only later ranks had done so, until [the rule for recounts over the bar](a-jury-that-stalled-below-the-bar-never-showed.md). In a jury of fewer, that slice was out of range.

**Fix.** `Jury.First` gives as many as there are.

**Test.** `TestARecountThatWaitsStopsNoJurorOfASmallJury` (internal/lab/ambush).

**Cost.** None.
