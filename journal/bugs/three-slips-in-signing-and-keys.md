# A forkable quorum, an unchecked address, and a key that the node could not read (found by reading, beside R3 and R4)

**A quorum of 3 among 5.** `init` and `draft` took it, and `sign` signed it, though two such quorums may share only the one liar.
Only a vote refused it. Now all do. Tests: `TestADraftCannotSetAQuorumThatOneLiarCouldFork`, `TestScripts/found` (internal/cli).

**Shell text in an address.** A drafter who edits the file could give a peer any address, and `status` prints that in a command for
others to paste. A copied `authorities.json` could do the same to a link. `sign` now checks each new address, and a contact that has no
true address is left out. Tests: `TestADraftCannotPutShellTextInAnAddress` (internal/cli), `TestACopiedDirectoryPutsNoShellTextInALink` (internal/authority/remote).

**`sudo tallyfold rekey`.** The new key was root's, so the node could read none of its keys, and stopped checking in.
A key that root adds now goes to the owner of `keys/`. Test: `TestAKeyThatRootAddsBelongsToTheNode` (internal/node/home), which needs root.

**Cost.** None.

**Found by** a review of `2365766`.
