# Rspamd waited for its reports, and lost them in a restart (F59)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** With the milter frozen, a rejected message took 12 s. A report that was made while the node restarted never counted.

**Cause.** The report was a part of the message's task, and the milter tried it once.

**Fix.** Rspamd sends it apart from the task, and the milter tries a filter's report for 30 s.

**Tests.** `TestRspamdWaitsForNoReport`, `TestAFiltersReportOutlastsARestartOfTheNode`.

**Cost.** A copy of the message. A longer outage still loses the report, which is logged.
