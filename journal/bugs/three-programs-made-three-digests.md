# `clear` and Rspamd made other digests than Pyzor (X3, E16)

**Found by** a model that tried public bug reports on the programs, and had not written them (X3), and a model that tested the mail connectors, and had not written them.

**How it showed.** A cleared message was still a hit on the Pyzor port, or in Rspamd's digest recipe.

**Cause.** Go had other names for character sets than Python, and gave up at a flawed parameter or a long line. The Lua knew only ASCII's spaces, decoded some entities otherwise, and let Rspamd guess a character set.

**Fix.** Both follow Python in those cases.

**Test.** `TestClearAndRspamdMakePyzorsDigest` compares the three programs.

That left 11 of the corpus's 4,150 wanted messages. Nine have a line that begins `>From`, which `clear` took for an mbox's escape; it now asks for both digests. Two are delivery reports, whose status Python reads as headers. `TestTheDigestThatIsClearedIsPyzors` now allows no miss among them. Some malformed spams still differ.

**Cost.** None.

**The finder's script** waits 4 s for a listing, and [the lease](../../docs/heads.md#the-lease) now takes about 8, so as written it cannot tell. The promise was always two epochs. With a wait of 12 s it passes.
