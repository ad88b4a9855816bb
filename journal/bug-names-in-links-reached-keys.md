# Chinese names in links and addresses reached keys (M26)

**Found by** a tester who attacked the fix for M21, on real processes.

**How it showed.** Keys changed with the name in `https://a.example/u1张三丰`, `www.a.example/张三丰` or `张三丰@a.example`. And a Thai sentence right after a link was all dropped.

**Cause.** Each character was judged as it came, by the one before it. An address shows itself only later.

**Fix.** A whole phrase, up to a space or a stop, is read before it is split. What follows a link's start, or touches an address, is dropped, but for runs of over 40 characters.

**Cost.** A short clause that touches a link is lost, and an unbroken name of over 40 characters in one still counts. No rule can tell the two apart.

**Test.** `TestNoKeyDependsOnANameWithoutSpacesInALinkOrAnAddress` in `internal/mail/fingerprint`.
