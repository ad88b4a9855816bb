# `export` kept a scheme that was voted out (F7)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** After `vote schemes stamp`, the file still had a listing by claims as remembered.

**Cause.** Only the popular part went by the network's schemes.

**Fix.** Names of other schemes are dropped, with their hashes.

**What remains.** A hash with no name does not show its scheme, and stays for up to a week. A reader that looks only under the network's schemes never meets it.
To leave it out takes a new protocol: a summary's note, which heads vouch for, has only a hash, an epoch and a count. To drop all hashes from before the vote would lose true listings of the other scheme.

**Tests.** `TestASchemeThatWasVotedOutIsLeftOut` (internal/export).

**Cost.** None.

**Expected to fail,** for what remains: `TestAnUnnamedListingOfASchemeThatWasVotedOutIsLeftOut`.
