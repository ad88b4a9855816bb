# Damaged or half-made folders that giving the command again did not mend (R21, D8)

| how it showed | cause | fix |
|---|---|---|
| After one wrong byte in a roster file, `install` from a good copy reported success, and the node still did not start | A file of the right size was taken to be the right file | Writing a chain compares the contents. Only a running node skips that, for files that it has itself read or written. `install` and `follow` then read the folder back, and fail if their copy was too old to mend it |
| `authority run --network LINK`, stopped after it wrote genesis, ignored the link from then on, and ran with no roster or contact | Having genesis was taken for having a network | With a link, it installs again until it knows a contact |
| `join`, killed while it wrote its key, said ever after that the folder has no key | The temporary file was counted as a key | Only `.key` files count |

**Tests** (`internal/cli`). `TestInstallMendsADamagedRoster`, `TestInstallFailsIfItsCopyCannotMendTheDamage`, `TestAnAuthorityThatWasStoppedWhileInstallingAsksAgain`, `TestJoinMakesAKeyAfterItWasKilledWhileWritingOne`.

**Cost.** `install`, `follow` and an authority read the kept rosters again whenever they write a chain.

**Attacked.** `install` with a link, and `join`, still failed on a damaged roster, since they opened the folder before they wrote to it. They now write what the authorities attest, and open it again: `TestALinkMendsADamagedRoster` (`authority/service`).

**Found by** a review of `2365766`.
