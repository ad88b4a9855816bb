# The guide described an upgrade that cannot be made (R51)

**Found by** a tester, with folders from `2365766`.

**How it showed.** After the guide's steps every authority refused to start, `verify` called an old receipt false, and `doctor` passed a node that refused its old log.

**Cause.** Protocol 3 changed the records, the log and what receipts sign. No network of version 2 is deployed, so nothing converts them, but the guide spoke only of the log.

**Fix.** `doctor` reports a log of another format. The guide says to found the network again, and to keep the old program for old receipts.

**Cost.** That is what the change of formats cost: there is no upgrade from version 2.

**Test.** `TestEachAilmentIsFoundWithItsFix` in `internal/node/doctor`, for a log of another format.

**Attacked.** A tester found that `verify` [still called a true old receipt false](an-old-receipt-was-called-false.md) (D21).
