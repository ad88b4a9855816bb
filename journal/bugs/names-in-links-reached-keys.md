# Chinese names in links and addresses reached keys (M26, M41)

**Found by** a tester who attacked the fix for M21, on real processes.

**How it showed.** Keys changed with the name in `https://a.example/u1张三丰`, `www.a.example/张三丰` or `张三丰@a.example`. And a Thai sentence right after a link was all dropped.

**Cause.** Each character was judged as it came, by the one before it. An address shows itself only later.

**Fix.** A whole phrase, up to a space or a stop, is read before it is split. What follows a link's start, or touches an address, is dropped, but for runs of over 40 characters.

**Cost.** A short clause that touches a link is lost.

**Test.** `TestNoKeyDependsOnANameWithoutSpacesInALinkOrAnAddress` in `internal/mail/fingerprint`.

**Still open (M41).** An unbroken name of over 40 characters in a link still counts: `TestNoKeyDependsOnALongNameWithoutSpacesInALink` is expected to fail. No full fix is possible. A link that ends in such a name is the same bytes as a link with a sentence after it, so to drop the one is to lose the other, and with it every key of a short Thai letter.

M41 was closed later, with [recipe 6](../one-key-that-marks.md).
