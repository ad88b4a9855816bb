# A `move` that was stopped was made anyway (R19; U35, open)

**How it showed.** `move` was interrupted, and its help said that the request then lapses. The authorities granted it. Given again,
`move` reported success, and left the node listening on the old port. A `leave` that was interrupted was made too.

**Cause.** Authorities hold a request for two epochs, and nothing took it back. And `move` changed `listen` only if that matched
the address on the latest roster, which by then was the new one.

**Fix.** An interrupted command withdraws its request from every authority. `move` compares `listen` with the address before the change.

**What remains.** A ballot that has been signed cannot be recalled, and a command that is killed says nothing. The help and the error say that a vote under way may still grant it (`service.TestAMoveThatIsTakenBackInMidVoteIsNotGranted`, expected to fail).

**Tests.** `TestAnInterruptedRequestIsTakenBack`, `TestMoveGivenAgainMendsTheSettings` (internal/cli).

**Cost.** An interrupted command waits up to 15 s for an authority that does not answer.

**Attacked.** Each half of the fix was taken out, and its test failed. It held.

**Found by** a review of `2365766`.

**Why the rest cannot be fixed.** In that test the authorities have decided on the draft. To take the move out, they would draw for a second draft of one version, which lets the asker choose between seeds, and forks the roster if a quorum have signed. Any earlier deadline has the same race with the withdrawal.
