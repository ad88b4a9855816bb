# Behind spamass-milter, a HELO matched a `client` entry (M27)

**Found by** a tester who attacked the fix for M18, on real processes.

**How it showed.** A stranger said `EHLO x ([192.0.2.7])`, and listed spam was `allowed; reason=client`.

**Cause.** spamass-milter makes up the top `Received` line from the HELO, spaces and all. No pattern can tell that from a true line.

**Fix.** The plugin names no client unless the operator sets `tallyfold_trust_received`.

**Cost.** Behind SpamAssassin, `client` entries do not apply by default, and cannot safely behind such a milter.

**Test.** `TestBehindSpamAssassinAClientEntryAllowsOnlyThatClient` in `e2e/mail`.
