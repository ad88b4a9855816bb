# One host could freeze a follower (V2)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** A host repeated a disputed update, which is true and so earns no ban. One frame took 4,229 pairing checks and 4.7 s. It takes a lying program, so it was shown in a test, and not on unchanged processes.

**Cause.** A follower had no budget, on the ground that useless messages are false ones.

**Fix.** Each host has a ration of disputed updates: 16 at once, and 8 a second. One that a head names is exempt. Members and followers now also share the rule for which periods' updates they want, which differed (half of V7).

**Tests.** `TestOneHostCannotFillAFollowersTick`.

**Cost.** A follower notes a long run of disputed updates more slowly, and is in doubt meanwhile.
