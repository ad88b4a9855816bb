# Mail of a dropped member listed nothing (W300, C307, H306)

**Fixed.** **Found by** three models that had not written the code, each by itself.

**How it showed.** A node was down for longer than `absence`, while its milter kept the mail. It returned by itself, with a new id. A campaign whose fourth copy had come there had four holders in its tally, and no node ever listed it.

**Cause.** The backlog is signed under the new id, with its old dates. No proof could have an id that joined after the proof's epoch, and later epochs had no fresh report. But the bar that such a rule protects is that of the entry's epoch, which is at most two before the jury's.

**Fix.** The rule asks about the entry's epoch, and a prover waits up to four epochs for a holder that is too new. See [the rules of a report's own time](../rules-of-their-own-time.md).

**Tests.** `TestMailThatWaitedForADroppedMemberIsListed` and `rules.TestALateProofMayHaveAPeerThatItsEntrysBarAllowsFor`.
