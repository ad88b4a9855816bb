# `verify` passed edited clearings, and ones that never held (C9, F3, F58)

**Found by** a model that tested the API, followers, gateways and clearing, and had not written them (C9), and by another that tested the clients (F3).

**How it showed.** A file with other askers and reasons was `Valid` (C9). So was one in which a third of the members had asked, and which named an older, smaller roster (F3).

**Cause.** It read only the pleas, and counted them under whichever version the file named.

**Fix.** A node exports every asker's plea, and `verify` compares the askers, numbers and reasons with them. It refuses a request that was made after the named version had ended, and a clearing that has too few askers under the version in force: now, or when it expired. At first we left expired ones unchecked, so a refused file passed a month later.

A third tester joined a request with one that was made after it had expired (F58). Only those made before the clearing's end now count (`TestRequestsThatNeverMetClearNothing`).

A tester of these fixes named a smaller roster that began after the requests had expired (J60), which is now refused (`TestALaterAndSmallerRosterClearsNothingThatHadExpired`). And a true file of 32c8f12 was refused after a join, as it has only the pleas that its own roster took (J61). It now passes as evidence of that roster's time alone.

**What remains.** A stored file may name more askers than it has pleas. It still passes, and `verify` says that those are not checked. Signers who were enough under an old roster can still date both a request and its end in that roster's time. That gives the bytes of a true file, so only refusing true ones would stop it (`TestAThirdCannotMakeUpAClearingFromWhenTheyWereMore`, expected to fail).

**Tests.** `TestClearings`.

**Cost.** A file can be three times as large. Beyond 1,024 members, one that rests on members must be exported anew after each version.
