# Behind Exim, any text could pass as a known sender's (M2)

**How it showed.** A stranger padded the header of a bank's signed message, and put his own text before its body. It was delivered as `known; signer=bank.example`.

**Cause.** Exim cuts `$message_headers_raw` at 64 KiB, in the middle of a line. The scanner got no blank line, and took the stranger's text for unsigned fields.

**Fix.** Where Exim cannot give the message as it is, the recipe sends only the body and the three fields that say how to read it. It is then counted as unsigned.
That is so for a long header, and for a body with a NUL, which Exim shows as a space.

**Cost.** Behind Exim, such a message of a known sender is treated like a stranger's.

**Tests.** `TestBehindEximAStrangersTextIsNotTakenForAKnownSenders` and `TestBehindEximALongHeaderLeavesTheKeysAsTheyWere` in `e2e/mail`.

**Attacked.** A signed message was altered in 18 ways (NUL, bare CR, odd names, fields of 63 to 117 KB) and sent through Exim and Postfix. None that stayed `known` had another subject or body.

**Found by** a review of `2365766`.
