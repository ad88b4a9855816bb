# The milter reported authenticated users' mail (M33)

**Found by** a tester who read the fix for M20.

**How it showed.** The guide says that Rspamd's recipe leaves such mail alone. With the milter ahead of Rspamd, it was reported all the same.

**Cause.** The milter never asked who sent a message. It relied on being turned off on submission ports.

**Fix.** If the mail server names an authenticated user, the milter only removes forged headers.

**Cost.** Such mail has no `X-Tallyfold` header.

**Test.** `TestAnAuthenticatedUsersMailIsNotReported` in `internal/mail/milter`.
