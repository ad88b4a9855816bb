# Short pauses hid a long one (A26)

**How it showed.** After some pauses of 0.9 s, a node would have woken from one of 2.6 s and denied what was listed meanwhile.

**Cause.** A node's standing lapses a second and two round trips after its last tick. Its own pauses make round trips seem long, and those could add 4 s.

**Fix.** They add a second at most.

**Test.** `TestShortPausesDoNotHideALongOne`.

**Cost.** A node whose ticks are over 2 s apart is stale, however slow its machine.

**Found by** a review of the fix for P11.
