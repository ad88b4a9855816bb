# Behind spamass-milter a known sender was marked, and a forged answer stayed (M74, M75)

**Found by** a tester, with real Postfix, spamass-milter and spamd.

**How it showed.** A known sender's mail scored 3 if it was signed with `c=simple` and had an oddly spaced field (M74). And a sender's own `X-Spam-Tallyfold: known` was delivered on listed spam (M75).

**Cause.** The guide put SpamAssassin in place of our milter. But spamass-milter respaces fields, [as Rspamd does](rspamd-broke-signatures.md), and copies back only the fields that it knows.

**Fix.** Our milter stays first, and with `tallyfold_milter_ahead` the plugin scores its header. The guide has Postfix remove an incoming `X-Spam-Tallyfold`.

**Cost.** Sites that followed the old guide must change their settings. The switch is off by default, since with no milter ahead a sender could write the header.

**Test.** `TestSpamAssassinScoresTheHeaderOfAMilterAheadOfIt` in `e2e/mail`. It respaces the field itself, and does not run spamass-milter.
