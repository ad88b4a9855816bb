# Senders are learnt only from mail that was finally accepted

**Problem.** The node learnt a sender while it judged a message, which is before the filters that use the judgement. In a trial with real Postfix,
a signed spam that Rspamd refused with 554 was recorded as accepted. Five such days made its domain known.

**Decision.** Judging teaches nothing. A second call, `POST /v1/mail/accepted`, does.

| option | |
|---|---|
| learn at once, and have a filter take it back | Not built. It fails towards exempting spammers: under any filter without our plugin, or when one call is lost |
| put the milter last | Not built. Other filters could not score its header, and they break signatures |
| read the mail server's log | Not built. It has no stable form, and needs a privilege |
| **confirm after the last filter** | If that is lost or not set up, a sender is only learnt later |

Rspamd confirms in its last stage, SpamAssassin in `check_end`, and Exim at the end of its DATA ACL. The milter protocol has no word for what became of a message,
so Postfix names the same milter twice, first and last. No second port or option is needed: the milter remembers the headers that it wrote, and knows one again by its queue id.

**The same rule serves content filters.** A message that came back from one was scanned again, with another client, or lost its header to our own `header_checks`.
A header that we gave that author is now kept if the message comes from loopback, and the check applies only to port 25. We first meant to match a hash of the body,
but a filter that adds a banner would then have had a known sender's mail scanned again, with a broken signature.

**Cost.** Milliseconds for a signed message through Postfix 3.7, one to a connection, in three alternate runs on a busy machine:

| | named once | named twice |
|---|---|---|
| 2 kB | 12.3, 9.7, 11.2 | 14.7, 13.5, 14.5 |
| 626 kB | 45, 41, 42 | 59, 53, 58 |

A frozen milter is also waited for twice. Ending the second pass after the header would save the large message's share; that was not tried.

**What failed.**
- The milter searched every field for a filter's verdict. A hostile header of 10 MB then took 1.4 to 1.6 s, not 0.1. It now searches 256 KiB: 0.15 to 0.24 s.
- Rspamd skips rules once a message is sure to be refused, so the worst spam was never counted. The flags `fine,ignore_passthrough` mended that for a high score,
  but not for a prefilter's refusal. The scan is now a prefilter itself. The digest's DNS query is kept by a dependency, which a prefilter's refusal is likely still to skip.

**Limits.** A filter that runs at delivery, such as Sieve, comes too late. A local user can now write `X-Tallyfold` through `sendmail`; no value lowers a score.

**Tests.** `accepted_test.go` and `postfix_test.go` in `e2e/mail`, and `TestOnlyAMessageThatHasPassedKeepsItsHeader`.
