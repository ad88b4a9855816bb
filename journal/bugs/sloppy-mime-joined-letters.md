# Unrelated letters with a sloppy `Content-Type` shared keys (M21)

**Found by** a tester, with real Postfix.

**How it showed.** Five different letters each went to one gateway, and the fifth was rejected as bulk. Each had a comment or an unquoted value in its `Content-Type`.

**Cause.** The parser refused the field, so there was no boundary, and the raw body was read as one text. Its only words were those of MIME.

**Fix.** The boundary and the character set are picked out of a malformed field. If no part is found even so, the first delimiter in the body is taken.

Beside that, Thai digits were taken for letters, and a link ended at its first Chinese character. A one-time code could reach a key either way. Both are now dropped.

**Cost.** Those messages have other keys. The scores on the SpamAssassin corpus are unchanged.

**Tests.** `TestASloppyContentTypeHidesNoLetter` and `TestNoKeyDependsOnAThaiCodeOrAChineseLink` in `internal/mail/fingerprint`.

**Attacked.** A tester found that letters could still be joined, and that this fix made keys depend on an attachment's size and let keying take a second: [M23 to M25](mime-framing-made-keys.md). Links still [reached keys](names-in-links-reached-keys.md) (M26).
