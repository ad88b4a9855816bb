# `Received` lines were misread, or believed of strangers (F26, F28)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** A backup's mail still bounced behind `smtpd_proxy_filter`, or if the backup was Exim (F26). A forged line skipped the scan after a greeting of 2 kB, or from any private address (F28).

**Cause.** The search took the first line of ours, wherever it stood, read only 2 KiB of each, and knew only Postfix's form.

**Fix.** It goes down from the top for as long as each line's own client is within the site. A private address that is not named is believed only of a message that the milter remembers.

**Test.** `TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted`.

**Cost.** A filter on another machine needs the guide's option or `--allow-from`, to be known across a restart.
