# `connect postfix` overrode a site's settings (X301, Z310)

**Found by** two models that had not written the code, beside real Postfix.

**How it showed.** A local program's mail no longer got a `Message-ID` or `Date` (X301). A field in the site's `message_drop_headers` was delivered, and so was a sender's `Return-Path` (Z310).

**Cause.** Options on port 25 emptied `local_header_rewrite_clients` and `message_drop_headers`, whatever `main.cf` said.

**Fix.** The first is left alone. The second loses only `Return-Path` and `Content-Length`, and the milter now removes both. A `milter_macro_daemon_name` in `main.cf` is kept too.

**Cost.** Where strangers' mail comes through a proxy on the same machine, Postfix may [rewrite an odd `Reply-To`](postfix-rewrote-a-reply-address.md) again, as in 2 of 6,046 samples. The manual has the line for such a site.

**Tests.** `TestAConnectedPostfixDropsAndAddsTheFieldsThatItDid` and `TestConnectAndUndoOnGeneratedSites` (`e2e/mail`).
