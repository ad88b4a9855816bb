# Accepted mail was judged again, and bounced (E17, E11, E5)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** Postfix took a listed newsletter from a client on the allow list. It bounced when a backup MX passed it on (E17), or when it came back from a content filter after a restart of the milter (E11). Behind a filter, a user's own letter was counted, marked or refused (E5).

**Cause.** A later pass was known only by our own header, from loopback, within an hour, and in memory. A user's mail has no header, and port 25 removes a backup's.

**Fix.** A later pass is told from the message: its client is within the site, and a `Received` line shows that one of the site's servers has queued it. An `smtpd` may also say so itself, by `milter_macro_daemon_name`. Such mail is never scanned. Memory now only gives the header back.

We did not seal the header with a MAC: a user's mail has none, nor has mail that came while the milter was down, and the milter has no disk for a key. The macro alone would have left every site wrong until it changed its settings.

**Test.** `TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted`; through Postfix, `TestABackupHostsMailKeepsItsVerdict` and `TestAUsersMailIsNotJudgedBehindAContentFilter`.

**Cost.** Mail that a site took while the milter was down is no longer counted on a later pass. Mail that waits at a backup MX across a restart of the milter arrives with no header. Where a proxy makes all clients look local, a stranger can escape the scan by a forged `Received` line.
