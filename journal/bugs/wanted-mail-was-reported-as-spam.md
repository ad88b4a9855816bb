# Known, allowed and merely popular mail was reported as spam (E9, E22, E21, E20)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** Mail that came as `allowed` by its envelope (E9), or as `known` by a signature that no longer held (E22), was reported from a Junk folder. Rspamd reported what only our digest's score got rejected (E21), and did not report spam that we had scored (E20).

**Cause.** A report judged the saved copy afresh. The Lua subtracted only its own file's symbols, and Rspamd skips rules once a message has the score to be rejected.

**Fix.** A report believes the copy's own header, unless a filter sends it straight from its sender. It answers 503 if the DNS hides a known domain's key. The Lua subtracts every symbol of ours, and has all rules run.

Remembering allowed keys in the node would have let a spammer block a relay's reports, by one copy to `abuse@`.

**Test.** `TestMailThatCameAsKnownOrAllowedIsNotReported`, `TestAKnownSendersMailIsNotReportedWhileTheDNSFails`, `TestRspamdReportsByItsOtherRulesAlone`.

**Cost.** With `REPORT_SPAM`, Rspamd no longer stops early. In a mailbox that no recipe of ours guards, a forged header can keep a spam from being reported.
