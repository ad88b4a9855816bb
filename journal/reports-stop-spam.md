# Reports stop ordinary spam

## The problem

A model that had not written the code tried 546f15f5 as a postmaster. Of SpamAssassin's 1,896 spams, 1,258 could never be marked. Signed spam that all seven relays had reported scored 2, and an unsigned newsletter 3.
Reports caught 1.7 and 1.3 times what Rspamd's fuzzy hashes do, where the aim was twice. Hints from deliveries hit 2% of the later half of sa's wanted mail. And `replay` said that no spam would be marked, since it left out hints and reports.

[docs/keys.md](../docs/keys.md) has the rules and today's figures. Each pair here is sa, modern, in percent.

## Marking signed and personal spam

[Spam reports](spam-reports.md) gave such mail only `suspect`, since people junk newsletters and codes. That is still true, so the score of 4 and the refusal are now parted. A **loose** key marks, and has no count. Only the exact key has one.

| choice | why |
|---|---|
| Signed mail is refused only by its own domain's key | It was reported already, for familiar senders, so nodes of 546f15f5 add to it |
| A new key for all strangers who sign | A spammer signs each copy with another domain. **The first try** let the key that signed and unsigned mail share mark signed mail. Two old tests through Postfix failed, and were right: an unsigned clone got a signed newsletter a score of 4 |
| None for a signer whom the mail names | Its copies have that domain in their links, so only imitations could add to such a key |
| A template key, without the tokens in links | A link by which to leave, or a counting pixel, does not make mail personal, but gave each copy another whole. Reporting the outline of all mail would have been simpler. But a clone with another phone number has its original's outline, and older nodes would have marked by it |
| Bounces and automatic mail stay `suspect` | Users junk backscatter, and true bounces have the same words. Many login codes say that they are automatic too |

**It gains little on these collections:** 0.7 and 5.9 of spam scores 4, since most of it changes its words. What it costs is not in them: no collection has modern codes or newsletters.

## Login codes

Two users who junk a code that they did not ask for got the next reader's code marked, and swept to Junk. Mail that opens with a code now counts as automatic, so reports make it only `suspect`.
It opens so if one of the first thirty words of its subject and text is a number of four to eight digits, near one of the cues for codes that there were already. That gives a spammer nothing new: an `Auto-Submitted` field did the same.

The rule was not tuned on any collection. It takes in 0 of the 1,896 spams of 2002, 21 of the 7,166 modern ones, and 0 of the 3,529 on five other lists. Those also lose the keys of their origin, so the published catch of modern spam may be up to 0.6 points high; it was not measured again.
Codes with letters, codes with no cue, and links that log in can still be marked.

## The network and the mailer

An earlier trial in Python chose the two keys. It had all spam reported, a week's window, and the stock as a guard.

| key | caught alone | beside the reports of 546f15f5 | wanted mail hit, alone |
|---|--:|--:|--:|
| none | | 14.7, 11.1 | |
| IP address | 6.1, 7.9 | 19.5, 13.8 | 0, 0.008 |
| **network** | 7.2, 8.2 | 19.7, 13.7 | 0, 0 |
| each link | 23.4, 2.6 | 25.5, 12.3 | 0, 0.003 |
| envelope's domain | 25.4, 0.4 | 33.2, 11.4 | 0.675, 0.002 |
| `From` domain | 23.5, 10.4 | 30.3, 15.1 | 0.193, 0.008 |
| HELO's domain | 8.1, 7.9 | 20.4, 13.7 | 0, 0.006 |
| files, phones, wallets | 1.6, 1.5 | 14.9, 11.7 | 0, 0 |
| 16 MinHash bands | 13.8, 10.6 | 18.8, 12.0 | 0, 0 |
| **mailer** | 14.7, 17.8 | 23.4, 21.8 | 0, 0 |

Domains gained partly by listing gmail.com and yahoo.com. As a guard, the ratio of reporting to delivering relays hit 5% of modern's wanted mail, and would publish who writes to whom. Three shapes gave 81% of the mailer's gain on modern.
That trial learnt stock from any reply, which a spammer can forge, and reached 25.8, 22.6.

As built, the stock of origins is seeded once, and then learns only from known senders and true answers. The collections have no sent mail, so true answers teach nothing there.
The rules were chosen on mail before 2 September 2002 and before 18 April 2021, each time seeded at an earlier date. That is 608 and 1,744 spams, and 1,713 and 21,246 wanted messages. For sa it overlaps the scored spam, since its earlier spam has almost no wanted mail beside it.

| on that mail, with all spam reported | caught | wanted mail hit by an origin |
|---|--:|--:|
| not seeded | 19.6, 17.1 | |
| seeded | 27.6, 35.3 | 0.234, 0 |
| and any reply teaches | 27.6, 35.3 | 0.234, 0 |
| and a seed is renewed while its mail comes | 27.6, 35.3 | 0.234, 0 |
| and replies get no score by origins | 27.6, 35.3 | 0.058, 0 |
| and familiar senders get none | 27.6, 34.6 | 0.234, 0 |
| **the last three, and no origin for a list's post** | **26.6, 34.6** | **0, 0** |

The four hits were posts of one mailing list that had let spam through. Renewing costs nothing here, and without it an unsigned correspondent's seed would lapse within 90 days.

The later mail was then scored with those rules, and again after the signed key and the reading of `Received` had been mended, with the same result: 23.5, 22.2. Without the exemptions for lists, replies and familiar senders, sa has 24.2 and 0.106 hit. Without the mailer it is 19.6, 13.5, which is 2.2 and 1.6 times Rspamd.

**A third collection** had not been looked at: clang-built-linux, openbmc, intel-wired-lan, linaro-mm-sig and freedreno. I expected it to resemble modern. But 3,359 of its 3,529 spams are floods on one list, with no hop by SMTP.
Rspamd catches 71.6, deliveries 71.1 and reports 83.8, and origins add nothing, so **twice Rspamd is missed there, and cannot be reached.** Deliveries hit 0.141 of its 4,953 wanted messages.
Its wanted mail is still a test of false hits: beside modern's spam, 0.011 of 88,149 scored, and none by a report or an origin.

The client of a saved message is read from `Received`. The milter could have written it in the header, but sites that run only a filter have no such header, and `replay` needs the other way anyhow. The first parser let a client that greets as `by` choose its network.

## False hints from deliveries

Nearly all were one sender's next issue, or the next version of a patch: each copy stands for another relay.

| on the same earlier mail, with no reports | caught | wanted mail hit |
|---|--:|--:|
| as before | 12.2, 10.8 | 0.525, 0.052 |
| no hints for mail that says it is bulk | 6.1, 10.8 | 0, 0.052 |
| **none for an address that came unscored on an earlier day** | **11.7, 8.1** | **0, 0.005** |

On the later mail that rule takes the hits from 1.320, 0.021 to 0, 0.015, and the catch from 8.9, 9.0 to 8.4, 7.2. With all spam reported it costs nothing.
**It does nothing within an author's first day.** With all of sa squeezed into one day, as the test through Postfix has it, 1.54 of wanted mail gets a hint. So I also spared an address that had come that day with another subject, which gave 0.14, for 11.6 of spam in place of 12.1.
On sa and modern in their own time that changed almost nothing. But on the third collection, whose spammers keep their address and change their subject, deliveries caught 29.4 in place of 71.1, and hit as much wanted mail. An older test of hints through Postfix failed too. It was [taken out again](trials/spare-another-subject.patch). Here the third collection did decide a rule.

A real newsletter reaches many relays at once, and still gets a hint at each that has not had it before.

## Time

The mailer takes 7 µs a message. Making each key with one allocation, and not three, saves about 45.
A thousand of sa's messages went through the scan port, and a thousand through the milter, of one node among seven, on two busy cores. Three runs of each, alternately, before that saving:

| median, ms | scan port | milter |
|---|--:|--:|
| 116c0ad5 | 2.53, 2.84, 2.64 | 1.75, 1.82, 1.87 |
| with a site's own evidence | 2.87, 2.70, 2.76 | 1.84, 1.93, 1.83 |
| and with these keys | 2.66, 2.92, 2.65 | 1.80, 2.04, 1.82 |

`replay` and `tallylab score --reports` now run a node's own judge against a stand-in for the network, so no rule is written twice.
