# An authority with an old disk forked the roster (R12, N56)

Tests: `service.TestAnAuthorityWithAnOldDiskSignsNoSecondRoster`, `TestALoneAuthorityWithAnOldDiskHearsThePeersFirst`, `agree.TestAPartyThatRecoversCastsNoSecondVote`.

**How it showed.** Two of three signed version 2. One of them came back from a backup while the other was down, and signed another version 2 with the third.

**Cause.** An authority voted as soon as it started.

**Fix.** After a start it first hears every other authority that runs a service, and takes itself to have cast whatever votes their states allow for.
With two or three authorities it waits for as long as that takes, or until its operator gives `authority resume`: a true disk and an old one look the same, to it and to the third.
With four or more a liar could make it wait for ever, so it waits an epoch. A lone authority waits an epoch for peers to bring it versions.

**What remains.** Of four, a restored authority that cannot hear one of the others counts as the one liar that is allowed. A lone one is safe only if a peer
checks in within the epoch, and is under eight versions ahead.

**Cost.** Of three authorities, one that restarts while another is down makes no version until that returns or its operator acts; and all three must run to found a network.
Otherwise a restart delays a version by at most an epoch. The tests that only ever start two of three now give that word.
