# Wanted posts to a list were marked at a site (K320)

**Found by** a model that had not written the code.

**How it showed.** Of 464 posts to twelve readers, 75 scored 3 and 66 scored 1.

**Cause.** Ten of a site's recipients made mail `popular`, and wanted mail has as many.

**Fix.** That count gives `related`, 1, until somebody at the site has reported the message.

**Cost.** A campaign that nobody has reported scores 1 at a lone site, not 3. Such posts still get that hint.

**Test.** `judge.TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict`, and `e2e/mail.TestAloneCopiesToManyRecipientsAtTwoHostsHintUntilOneIsReported`. That replaces a test that demanded `popular` with no report, and the status page's test now expects the hint.
