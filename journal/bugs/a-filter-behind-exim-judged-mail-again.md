# A filter behind Exim judged mail again (E29, E28, E23)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** SpamAssassin marked bounces, and counted and marked users' own mail (E29). Rspamd taught a sender whose mail Exim then refused (E28). One NUL got replies and allowed mail marked (E23).

**Cause.** The filter scanned the message a second time, without its envelope, and confirmed it before Exim had decided. Exim's recipe left out the header of a message that it had altered.

**Fix.** The scan port repeats Exim's answer to a filter that gives the same queue id, without the signer, so that the filter confirms nothing. The plugin leaves authenticated and local mail alone. Exim sends the header, and says `Altered: yes`.

**Test.** `TestAFilterThatEximCallsGetsEximsAnswerAndTeachesNothing`, `TestSpamAssassinLeavesAUsersMailAloneAndRepeatsEximsAnswer`, `TestBehindEximMailThatItAltersKeepsItsAuthor`.

**Cost.** If the milter restarts between Exim's scan and its filter's, the message is scanned twice.

**The finder's three scripts** pass as written, and so do their controls. They need `exim4-daemon-heavy` and `spamd`.
