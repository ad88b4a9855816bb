# An unsigned head let former members' update in (V4)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** Former members signed a closing head that named a head with a junk certificate, which named their forged update. A peer with gaps then took the forgery. It takes a lying program, so it was shown in a test, and not on unchanged processes.

**Cause.** A peer that is catching up enters old heads unchecked. `Feed.Awaits` distrusted only disputed closing heads, and so took an unchecked head's word.

**Fix.** An unchecked head counts, as a disputed closing head does, only if one that can be believed leads to it. The search visits each head once, since junk heads are free and could otherwise make it exponential.

**Tests.** `TestAnUnsignedHeadAsksForNoDisputedUpdate`.

**Cost.** None found.
