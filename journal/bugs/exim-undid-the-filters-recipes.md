# Behind Exim, the recipes for Rspamd and SpamAssassin marked a known sender, and let a forged header pass (M93)

**Found by** a tester, with Debian's heavy Exim and its `spam` condition.

**How it showed.** Both filters marked a known sender that signs `Return-Path`. With Rspamd, listed mail arrived with the sender's own `X-Tallyfold: known`.

**Cause.** Exim removes that field first, and ignores Rspamd's changes to the header. Only Exim's own recipe deals with either, and the guide did not ask for both.

**Fix.** It now does. The tester's case passes with both recipes.

**Cost.** Each message is scanned twice, and reported once.

**Amavis** shows SpamAssassin only the start of a large message, so the guide now has it score the milter's header, as with `spamass-milter`. We did not run it.

**Tests.** `TestTheGuideHasEximsRecipeGoWithRspamdsAndSpamAssassins` in `e2e/mail` only reads the guide. `TestAKnownSenderThatSignsItsReturnPathIsKnown` and `TestEximReportsKeysAndAddsTheHeader` run Exim's recipe, with no filter.
