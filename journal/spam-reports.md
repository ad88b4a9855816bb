# Spam reports

## The problem

A Junk folder, a trap and a filter had nothing to call, so the network knew only what is bulk. And the traits that find most spam are too easy to guess to be reported for all mail.
The aim was twice Rspamd's recall, with no more false joins. **It was missed:** counting for ever, the later halves give 1.5 and 1.7 times its recall, with under half of its joins.
[docs/spam.md](../docs/spam.md) has the rules. The later halves were scored once, after the choices below. Each spam is taken to be reported as it arrives, and no ham ever. Each pair is sa, modern, in percent.

| | sightings | **and reports** | if half are reported | Rspamd |
|---|--:|--:|--:|--:|
| recall, counting for ten minutes | 0.3, 3.4 | 1.3, 6.0 | 0.3, 3.8 | 0.3, 4.7 |
| **for a week** | 8.9, 9.6 | **14.7, 12.3** | 11.6, 10.6 | 8.8, 9.3 |
| for ever | 24.5, 23.4 | **32.4, 38.9** | 28.1, 33.2 | 22.1, 23.2 |
| ham that shares a key with spam or unrelated ham | 0.05, 0.08 | **0.43, 0.16** | 0.43, 0.10 | 0.96, 1.14 |

## Choices

- **Keys of their own, in the same count.** The core, the wire and the store do not change, and liars need the same numbers. A trap weighs no more than a Junk folder, since a relay counts once.
- **The marking key is of words, linked domains and files together.** The copy key leaves links out, so reports of a phishing clone would have refused its original.
- **One scope for signed and unsigned mail.** Filing mail as junk often breaks its signature. That alone gains 2.4 points on modern. It lets a clone give a stranger's signed mail a hint.
- **Signed and spared mail is never `spam`.** People junk newsletters, backscatter and codes that they did not ask for. So most spam can only be `suspect`.
- **Sightings no longer refuse mail,** whatever `--action` says.

## Links

These are the earlier halves, sa and modern, in percent, counting for ever with every spam reported.

| a link scores if | recall | ham joined |
|---|--:|--:|
| Rspamd, for comparison | 10.3, 26.9 | 1.59, 0.67 |
| never | 12.6, 33.5 | 1.54, 0.13 |
| any domain that is not stock is listed | 30.7, 40.0 | 5.78, 0.52 |
| and a domain becomes stock a week after it is first met, unless in spam | 30.7, 39.9 | 4.39, 0.26 |
| or a day after | 30.7, 39.9 | 4.19, 0.26 |
| any is listed, and none is stock | 30.1, 39.6 | 3.86, 0.31 |
| and there are at most three | 25.0, 39.4 | 2.84, 0.31 |
| and domains become stock after a week | 25.0, 39.2 | 2.60, 0.13 |
| there is only one, and it is listed | 17.6, 38.3 | 2.17, 0.31 |
| the set of those that are not stock is listed | 18.0, 38.2 | 3.08, 0.18 |
| **the set of all is listed, and none is stock** | **17.9, 38.0** | **2.27, 0.13** |
| and domains become stock after a week | 17.9, 37.9 | 2.07, 0.13 |

The chosen rule takes one report where single links take eight, is harder to guess, and over both corpora joins fewer hams than Rspamd.
Ageing needs a dated record of every domain, and learns each spam that nobody reports: with half reported it cost 1.5 points on modern.
Its trial is the commit "Score spam reports with a key for each link, less those known for a week".

## What it costs, and what went wrong

- A node's answer for a stranger's letter takes 3.7 to 3.8 ms, where it took 1.6 to 1.7. Each trait is looked up twice, mostly in past listings on disk.
- The first Dovecot recipe ran `tallyfold report`. No Go program starts within Dovecot's default `vsz_limit`, so it uses curl.
- One at a time, 500 reports took 46 s, since each waited for the node's next sync. Eight at a time take 6 s, and one alone under 0.1 s.
  With six kills of nodes meanwhile, all 409 first keys that four nodes had `taken` were listed.
- Hashing files line by line took the worst hostile message from 59 ms to 89. A file of very short lines now has no digest.
- Passages include names. Four short copies with four greetings listed their whole, and none of their passages.

## What each kind of trait adds

These are [the same corpora and measures](../docs/keys.md#how-well-it-does) as for sightings, from `make score`. Each pair is sa, modern, in percent, for any score.
They take each spam to be reported as it arrives, and no wanted mail ever. Real reports are fewer, later and sometimes wrong.

| | sightings | and reports, without subject, reply address, links or files | without links | **as relays report** | if half are reported | Rspamd |
|---|--:|--:|--:|--:|--:|--:|
| **recall, counting for ten minutes** | 0.3, 3.4 | 0.3, 3.7 | 0.3, 5.3 | **1.3, 6.0** | 0.3, 3.8 | 0.3, 4.7 |
| for a day | 3.6, 7.6 | 3.6, 8.0 | 5.2, 8.8 | **8.3, 9.7** | 5.5, 8.2 | 3.8, 7.8 |
| for ever | 24.5, 23.4 | 24.5, 25.8 | 26.3, 34.4 | **32.4, 38.9** | 28.1, 33.2 | 22.1, 23.2 |
| ham that shares a key with spam or unrelated ham | 0.05, 0.08 | 0.05, 0.08 | 0.05, 0.08 | **0.43, 0.16** | 0.43, 0.10 | 0.96, 1.14 |

Most of that is hints. Only links joined any ham to spam, and they score 1.
