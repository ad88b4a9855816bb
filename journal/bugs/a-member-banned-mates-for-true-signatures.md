# A member banned its honest mates for true signatures (V3)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** A liar pushed one batch under two epochs, and asked for both receipts. Each honest signature then went to two seals with one root, and was false for one of them. 35 of 200 members blamed honest signers. It takes a lying program, so it was shown in a test, and not on unchanged processes.

**Cause.** A report that was taken on trust was spared the check of its date, along with that of its signature.

**Fix.** Every report's date is checked against its filing's epoch. So a batch has one epoch, and a seal's root does too. Whether a trusted report is for this committee is still checked only on the spot, since that takes a hash.

**Tests.** `TestTrueSignaturesAreNotBlamed`.

**Cost.** One division for each trusted report.
