# The site's own hop was taken for the spammer's network (X309)

**Found by** a model that had not written the code.

**How it showed.** Behind LMTP from a public address, reports made the site's own network `related`.

**Cause.** Dovecot's `Received` has no confirmed name, by which a hop was known as the site's.

**Fix.** A hop by LMTP is within the site, and so are the shared and reserved ranges. A hop by SMTP between public addresses still needs a confirmed name, or `--hosts`.

**Cost.** None.

**Test.** `mailbox.TestTheStrangerIsWhomOurServerFound`.
