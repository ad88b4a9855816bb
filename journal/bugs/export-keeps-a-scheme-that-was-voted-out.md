# `export` kept a scheme that was voted out (F7)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** After `vote schemes stamp`, the file still had a listing by claims as remembered.

**Cause.** Only the popular part went by the network's schemes.

**Fix.** Names of other schemes are dropped, with their hashes.

**What remains.** A hash with no name does not show its scheme, and stays for up to a week.

**Tests.** `TestASchemeThatWasVotedOutIsLeftOut` (internal/export).

**Cost.** None.

**Expected to fail,** for what remains: `TestAnUnnamedListingOfASchemeThatWasVotedOutIsLeftOut`.
