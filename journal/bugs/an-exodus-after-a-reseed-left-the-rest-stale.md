# After an exodus and a reseed, the rest stayed stale for fifteen epochs (O16)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Three of six members went for good. The authority reseeded, and dropped them later, as by default it does. The other three then said `stale` for 75 minutes.

**Cause.** A drop of half wrote the version before off only if that had taken over. The reseeded one never could.

**Fix.** A version has also taken over once it needs no closing head. If it has not, the drop must write off the version before it too, by the same rule (`Book.writesOff`).

**Tests.** `TestTheRestDenySoonAfterAnExodusAndAReseed`.

**Cost.** A peer keeps a few numbers about eight past versions, where it kept them about one.

**The finder's script** and its control end undecided, since they wait for all three to be dropped unasked. That could leave two liars among three (R16), so only two now are. Both pass with `authority absent --gone`. Without it the rest were ready 8.2 epochs after the drop, in one run.
