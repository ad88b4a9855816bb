# A peer that knew its clock was slow denied listed items (A17)

**How it showed.** With a clock 10 s slow, a peer refused each epoch's first updates as being from the future, and said `not_popular` for 3.85 s.

**Cause.** It knew from heartbeats that its clock was wrong, but that mattered only at a start.

**Fix.** A member or a follower is stale while two thirds of its neighbours show its clock to be wrong, and afterwards until it is level again.
So the warning about a wrong clock on a current node is gone: it is now always a cause.

**Left.** If over a third of its neighbours lie about the time, the peer does not know. It then has gaps 3 s after the others offer those updates.

**Tests.** `TestAPeerThatKnowsItsClockIsSlowDeniesNothingThatItRefused`, `TestAFollowerIsStaleWhileItsClockIsWrong`.

**Cost.** A node whose clock is over 4 s wrong flags no mail until that is put right.

**Found by** a review of `2365766`.
