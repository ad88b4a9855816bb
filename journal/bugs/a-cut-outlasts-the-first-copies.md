# Copies that met within the window are not listed if a cut outlasts the first (Y40)

**Open.**

**Found by** a model that tested the core on real processes, and had not written it.

**How it showed.** With a window of 12 epochs, two of seven relays saved 20 campaigns. Two more had them ten epochs later, in a cut that lasted another seven. None was ever listed.

**Cause** (read). Members drop a report four epochs after it stops counting, so the late ones meet nothing. Until then, provers look only at the epoch of an item's latest report or renewal.

**Not tried.** Have provers look at the late report's own epoch too, and keep expired reports for as long as a relay may be away. That is three more days of reports, where the window is already as long as memory allows.

**Test.** `TestCopiesThatMetWithinTheWindowAreListedAfterACutThatOutlastsIt` (internal/lab/ambush), expected to fail.
