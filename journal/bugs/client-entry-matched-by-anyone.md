# Behind SpamAssassin, any sender could match a `client` entry (M18)

**Found by** a tester, with real Postfix and SpamAssassin.

**How it showed.** A stranger forged a `Received` line that named an allowed address, and wrote to `"reader+ with ESMTPA "@relay.example`. Listed spam arrived as `allowed; reason=client`.

**Cause.** The plugin took the client from SpamAssassin's list of relays. Postfix copies the recipient into its own `Received` line, and those words had SpamAssassin pass over that line.

**Fix.** The plugin reads only the start of each line, from the top, and stops at the first that is from outside or that it does not understand.

**Cost.** Private addresses are no longer taken for internal unless the settings name them, and `client` entries do not apply under a line of another form.

**Test.** `TestBehindSpamAssassinAClientEntryAllowsOnlyThatClient` in `e2e/mail`.

**Attacked.** It held under Postfix's and Exim's own lines, but [not behind spamass-milter](a-helo-matched-a-client-entry.md) (M27).
