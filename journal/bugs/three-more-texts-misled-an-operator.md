# Three more texts misled an operator (D98)

- `join --address NEW LINK`, at a peer that had not been dropped, ignored the address and reported success. It now says so, and names `move`. It does not fail, since the same command may start a node that has moved since.
  Test: `TestAMemberThatJoinsAtAnotherAddressIsToldToMove`, in `internal/cli`.
- Among four peers, too low a rate was still blamed on the share (D81): "popular = 1 ...; raise it to 1 or more". The test for a share that is high enough could not hold under five peers.
  Test: `TestARateThatIsTooLowIsNotBlamedOnTheShare`, in `internal/network/roster`.
- The guide's commands for a packaged authority lacked `--dir`, and failed. That is words alone.

**Cost.** None.

**Found by** a tester, on real processes.
