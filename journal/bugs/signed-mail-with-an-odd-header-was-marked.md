# Validly signed mail with an odd header was marked (X2)

**Found by** a model that tried public bug reports on the programs, and had not written them.

**How it showed.** A known sender's mail was `popular` if `From` had two addresses, or one twice, or if a field's name had a space.

**Cause.** Two guards against hidden authors gave such mail no author, so it counted as unsigned.

**Fix.** Several addresses of one domain have that domain as their author. Mail whose signature holds once a broken field is left out is spared, but not known: Postfix shows that line to the reader, and anybody can add one.

**Test.** `TestValidlySignedMailWithAnOddHeaderIsNeverMarked`.

**Cost.** Such mail's signatures may be checked twice.

**The finder's script** waits 4 s for a listing, and [the lease](../../docs/heads.md#the-lease) now takes about 8, so as written it cannot tell. The promise was always two epochs. With a wait of 12 s it passes.
