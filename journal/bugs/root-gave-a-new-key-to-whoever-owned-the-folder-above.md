# Root gave a new key to whoever owned the folder above (R92)

**Test:** `TestRootGivesAKeyOnlyToTheOwnerOfTheFolderThatItNames`, in `internal/cli`. It needs root.

**How it showed.** By reading, and then in the test. Root runs `keygen --dir authority`, or `join`, while in a folder of some other user's. That user can then read the key, and a source's ticket secret.

**Cause.** [What root makes goes to the owner of the folder that it is in](sudo-left-folders-that-the-node-could-not-write.md). That is meant for the inside of a node's folder, and was applied to the new folder itself.

**Fix.** `keygen` and `join` first make the folder, which stays root's. A key still goes to the owner of a `--dir` that exists, since that is how a packaged node gets one.
A folder from `follow` or `install`, and the trial network of `init --local`, still go to the owner of the folder above.

**On the way.** A reviewer saw that the new folder's mode was set by its name, so that a link put there in time could open up a file of root's. No link is followed now: `TestALinkInPlaceOfANewFolderOpensNothingUp`, in `internal/node/disk`.

**Cost.** Whoever gives these commands with `sudo` in their own home needs `sudo` to run the node too.

**Found by** reading the code.
