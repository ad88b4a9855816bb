# A valid signature failed if it had a copy of the subject (M61)

**Found by** a tester, on real processes.

**How it showed.** A known sender signed with OpenDKIM's `Diagnostics yes`, which copies fields into the tag `z=`. Its mail with the subject "Club news" was taken as unsigned, and rejected.

**Cause.** To take the signature out of the signed bytes, go-msgauth blanks what follows every `b=`, also that in `Club=20news`. Version 0.7.3 still does.

**Fix.** If a signature has a second `b=`, and fails only the library's last check, we hash the header again and check it ourselves.
That knows the library's error by its text, so the test will show if a new version changes it.

**Cost.** One more check of such a signature.

**Test.** `TestASignatureThatCopiesAFieldIsValid` in `internal/mail/dkim`.
