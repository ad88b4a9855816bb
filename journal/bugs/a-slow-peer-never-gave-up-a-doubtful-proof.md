# A slow peer never gave up a doubtful proof

**Found by** `TestAllThatIsConfirmedInALastingOverloadIsListed`, under streams, with twenty times the mail and no window.

**How it showed.** Items were listed again 103 epochs after they had lapsed, when the run's audit restarted some peers and wiped others.

**Cause.** An entry that is certified late can be shown at some peers, and lapse at others while it is still held. Those offer its proof again, until juries have passed it over in eight calm epochs. A slow machine has no calm epoch. In a run that we traced, one peer was still offering after 100 epochs, so any jury that had lost its memory would hear it.

**Fix.** An epoch in which the machine is full counts as a quarter. That peer then stopped by epoch 50.

**What failed.** We first offered such proofs only in calm epochs, guessing that the retries were what filled the machine. They were not. Items that had lapsed unshown at six of seven peers then waited for 100 epochs.

**Cost.** An item that lapsed unshown is given up if overloaded juries drop its proof in 32 epochs, from every keeper.

**Test.** `TestSlowPeersThatMissedAListingGiveUpOnItToo`, which fails without the fix.
