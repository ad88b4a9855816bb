# A changed byte in a shelf crashed the node (O303)

**Fixed.** **Found by** a model that had not written the code, on real processes, and by a soak seed.

**How it showed.** One byte of an old shelf was changed in a stopped member. Just after its start it panicked, with an index out of range.

**Cause.** The prover's sweep kept offsets across ticks, and the repair rewrote the shelf. An old offset then had a note, which was taken for a report. The marks on forged rows were offsets too, and could hide a true row after a rewrite.

**Fix.** A sweep keeps items' keys, and finds their rows when it gets to them. A mark holds only for the edition of the shelf in which it was made.

**The other fix.** A trial had the sweep skip what had moved, and begin again. That reads the whole index once more, so it was dropped.

**Test.** `prover.TestASweepOutlastsARewrite`.
