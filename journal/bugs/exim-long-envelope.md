# Behind Exim, a long envelope kept a message from being counted or marked (M17)

**How it showed.** A message that named one reader 400 times, by a long address, was delivered once, as `unavailable`. Any sender could do that.

**Cause.** The recipe put every recipient in a header of its request, and the scan port refuses a request with over 64 KiB of those.

**Fix.** If the addresses take 60,000 bytes or more, the recipe sends none.

**Cost.** No `recipient` entry allows such a message.

**Tests.** `TestBehindEximMailWithALongEnvelopeIsCounted` in `e2e/mail`.

**Found by** a developer who was mending or attacking the code beside it.
