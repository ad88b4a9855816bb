# A newcomer discarded stamps of its first epoch that came just before it (D78)

**How it showed.** By reading, and then in a test. A gateway whose clock is 2 s ahead dates the last mail before a newcomer's first epoch in that epoch. The newcomer answered 200, and discarded it. Any other member counts such a stamp.

**Cause.** It asked whether its time had come by its own clock and the network's epoch, and not by the stamp's date.

**Fix.** It goes by the later of its clock and that date.

**Test.** `TestANewcomerKeepsAStampOfItsFirstEpochThatComesJustBeforeIt`, in `internal/node`.

**Cost.** None known.

**Found by** reading the code.
