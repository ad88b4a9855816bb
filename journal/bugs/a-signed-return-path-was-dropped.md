# A known sender that signs `Return-Path` was marked (M29)

**Found by** a tester, with real Postfix and Exim.

**How it showed.** Its mail got `popular`, and `known` if that field was not signed.

**Cause.** Both servers remove the field before a filter sees the message, which breaks the signature.

**Fix.** The recipes have them keep it: `message_drop_headers` in Postfix, and `return_path_remove` in Exim.

**Cost.** Such mail is delivered with the sender's `Return-Path` below the server's own. Existing Postfix sites must add the setting.

**Test.** `TestAKnownSenderThatSignsItsReturnPathIsKnown` in `e2e/mail`.
