# Postfix rewrote a reply address, and with it a report's key (M170)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** The sample spam-2/00629 was reported under another key once it had passed Postfix. Of all 6,046 samples, sent through two Postfix servers, that and spam-2/00237 lost the `whole` of their header.

**Cause.** Postfix rewrites the addresses of mail from its own machine. `"woie"q_ewo6443@hotmail.com` became two addresses, one at the relay's own name, and `"peter"@` lost its quotes. The whole covers `Reply-To`.

**Fix.** The guide empties `local_header_rewrite_clients` where strangers' mail comes in or back, and has a filter call `sendmail -G`. `report` says `copy=changed` if a copy has not the whole of its header, whatever changed it.
With that setting, every saved copy of the 6,046 gave `report` the whole of its header, where it had one (1,100), and gave `clear` the key of its header, but for one bounce that `clear` refuses with its reason.

**Wrong guess.** That Postfix rewrites all that comes by `sendmail`. With `-G` it does not.

**Not chosen.** To drop such addresses from the whole needs a new recipe, and would leave a phisher something to change. To report the key that the header names would let a forged header report any mail.

**Tests.** `TestTheGuidesSettingsLeaveAReplyAddressAsItWas`, `TestMailThatComesBackBySendmailKeepsItsKeys` and `TestAReportSaysThatItsCopyWasChangedAfterTheScan`. The test of the corpus now checks the keys of every saved copy.

**Cost.** A local program that sends to port 25 no longer has its bare addresses completed.
