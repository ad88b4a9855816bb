# Known senders, and the end of `dkim` evidence

**The problem.** Any T liars can list a claim. Our answer had been to count the sender's own signature as [evidence](dkim.md). On real mail that caught
one signed campaign in 157, and with `--action reject` it refused a wanted advisory. But 87% of commercial mail has an aligned signature, and only 18% of spam.
So the signature is better used at the relay, to say whom *not* to mark.

**The rule.** A From domain is known once its aligned mail has been accepted unmarked on five days that span 30. We tried other rules on the SpamAssassin corpus. It has no
signatures, so every From domain was taken as aligned and every message as unmarked. That makes the last column the worst case: a spammer who could sign for any domain.

| days, and their span | later half of the ham that is exempt | of the spam |
|---|--:|--:|
| 1, 0 | 84% | 34% |
| 2, 7 | 75% | 21% |
| **5, 30** | **67%** | **12%** |
| 10, 60 | 44% | 8% |
| 5, 30, with shared domains learnt too | 72% | 41% |

The rule was set before we measured, and the table gave no reason to move it. The list of shared domains matters more than either number.
It was written from memory, so the operator can add to it. Nine tenths of the ham covers under 80 days, which is hard on the longest rule.

**What teaches.** Only mail that a current node found unlisted. Mail that passes while the node is stale, or to an allowed recipient, may be bulk.
The price is that a newsletter which is always listed is never learnt; seeding from a mailbox and the status page's button are for that.

**What is kept.** The first day and the latest four, which is all that the rule needs, and makes seeding twice harmless. A year's silence clears them, since domains change hands.
Our first version applied that while reading the file too, and would have taken the gap after the first day for silence. It is now applied only as mail arrives.

**While the DNS fails,** we could have exempted any message that *names* a known domain. But a forger chooses the selector and the subdomain, and one broken delegation
would then let him through. So such mail is treated as unsigned, and is deferred where it would have been rejected.

**The verifier is now go-msgauth.** Ours existed to cut evidence from the signed bytes. The library checks several signatures in goroutines of its own, where a panic would
end the milter, so we hand it one at a time. It searches the whole header for each signed field, so both are capped.

**Dropped with the evidence:** a gateway used to stamp a signed copy only if it was signed to the recipient, so that one stolen copy could list nothing. That spared all signed spam sent by Bcc.
Now every key is stamped, and a stolen copy can list a newsletter at the relays that do not know its sender.

**Not stopped.** Five harmless messages in a month make a spammer's domain known at one relay. That costs him a month for each domain; we have no data on how many would pay it.
