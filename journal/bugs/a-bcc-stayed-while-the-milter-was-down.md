# A `Bcc` stayed while the milter was down (K340)

**Found by** a model that read the manual, and had not written it.

**How it showed.** With the milter stopped, mail that Postfix delivered by itself kept its `Bcc` lines.

**Cause.** Port 25 kept that field for the milter, [since a sender may sign it](more-valid-signatures-were-refused.md) (M69). Only the milter, and the SMTP and LMTP clients, then removed it.

**Fix.** Postfix drops `Bcc` and `Resent-Bcc` as it did before `connect`. The checks in the SMTP and LMTP clients are no longer added. Giving `connect` again mends a site that 255bbc7b connected.

**Cost.** M69 is open again behind Postfix: mail with a signed `Bcc` counts as unsigned, so a known sender's can be marked. A disclosed list cannot be taken back, and a score can. A milter reads only what is in the queue file, so we found no way to have both.

| option | why not |
|---|---|
| `default_action=tempfail` | All mail waits while the milter is down |
| a header check that asks the milter's process, for mail with a `Bcc` alone | That mail waits, and it takes a further protocol. Not built |
| a second pass by `FILTER` | It [bypasses a content filter](readers-saw-the-ninth-bcc.md) |

**Tests.** `TestAConnectedPostfixDropsAndAddsTheFieldsThatItDid` (`e2e/mail`). `TestByTheGuideAKnownSenderMaySignItsBcc` is marked, and shows the cost. The two older tests of `Bcc` now run on 255bbc7b's settings.
