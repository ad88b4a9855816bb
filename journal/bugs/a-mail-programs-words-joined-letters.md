# What a mail program writes gave unrelated letters a key in common (M60)

**Found by** a tester, with real Postfix.

**How it showed.** Five private letters each went to one gateway, and the fifth was rejected. All were forwards in Thunderbird's form, or all were encrypted in FlowCrypt's.

**Cause.** The table in which a forward shows its subject, date and author was enough for a layout. And the comments in PGP's armour were the only words of an encrypted letter.

**Fix.** A page with three heading cells that end in a colon has no layout key, and gets the third key of its words. That needs no program's name and no language. Up to 48 words after `-----BEGIN` are dropped, but not a signed letter itself.

**Cost.** 32 hams of the SpamAssassin corpus have other keys, and no spam. The test vectors and every score are unchanged, so the recipe's version is too. A spammer can do without a layout key by adding such cells; one more element already changed it.
Letters that share [a template or a long disclaimer](../../docs/keys.md#how-well-it-does) of any other kind can still share a key.

**Test.** `TestWhatAMailProgramWritesJoinsNoLetters` in `internal/mail/fingerprint`.
