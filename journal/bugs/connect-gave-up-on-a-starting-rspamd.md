# `connect rspamd` gave up on an Rspamd that was starting

Found by running the newcomer's test of `e2e/ops` on crowded cores, after a model that had not written the code saw it fail once.

**How it showed.** `connect rspamd` said that no Rspamd answers, and took its changes back. With six runs at once on three busy cores, 12 of 12 failed so.

**Cause.** Rspamd's unit does not wait for it to be ready, and it opens no port until it has loaded its rules. `connect` gave it 15 seconds.

**Fix.** After a restart it waits 90 seconds, as systemd does for a service, and says that it is waiting.

**Cost.** With a wrong `--rspamd` the error comes after 90 seconds.

**Test.** In `checkNewcomer`, Rspamd now takes 16 seconds longer to start.
