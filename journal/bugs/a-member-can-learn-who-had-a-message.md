# A member can learn who had a message that it can guess (U13): open

**Found by** a model that read the design.

**How it shows.** One relay reports a letter. Another member asks for the tally of its fingerprint, which names that relay.

**Cause.** A fingerprint is the same everywhere, and a report is signed by its holder.

**Why it stays.** Promise 3 has a tally name every holder, and promise 2 has jurors verify that the reports are of different members. To hide the holders in the API would stop no member, which can ask the committee itself. Anonymous reports that still count once would be a new protocol.

**Expected to fail:** `TestAMemberThatGuessesAMessageDoesNotLearnWhoHadIt`.
