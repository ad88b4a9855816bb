# Checking a signature took 13 times the message's size (M9)

**How it showed.** One message of 31 MiB of line feeds, with four signatures that were not even valid, made the heap grow by 452 MiB.

**Cause.** The library was given the body in one piece, and copied it several times. It also keeps a run of blanks until it sees what follows.

**Fix.** It gets the body in small pieces. A message with over 64 KiB of blanks in a row is not checked.

**Cost.** Such a message is taken as unsigned.

**Tests.** `TestASignatureCostsLittleMemory` in `internal/mail/scan`.

**Attacked.** Both halves are needed for the test to pass, but so would checking no large message at all. `TestALargeMessageKeepsItsSignature` now rules that out.

**Found by** a review of `2365766`.
