# `report` mistook users' mail for strangers', and the reverse (F83, F85)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** A user's letter that had crossed two hosts of one site was reported (F83). A stranger's spam with no header, which a content filter had handed to `sendmail`, was not (F85).

**Cause.** The search of `Received` ended at the first hop from beyond loopback, or by `sendmail`.

**Fix.** It goes on past a private address, or a confirmed name in the server's own domain. It goes on past `sendmail` if that server had the message before.

**Test.** Five cases of `TestMailThatCameAsKnownOrAllowedIsNotReported`.

**Cost.** Behind a proxy with a private address, spam that forges a user's hop is not reported if it also came while the milter was down.
