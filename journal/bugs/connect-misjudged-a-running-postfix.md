# `connect` misjudged a running Postfix (X314, X315)

**Found by** a model that had not written the code.

**How it showed.** Behind the PROXY protocol, `connect` and `doctor` said that no server answered (X314). With a relative `--config`, `connect` said that Postfix was not running, and did not reload it (X315).

**Cause.** The probe sent no PROXY line. `postfix -c` refuses a relative path, and any failure of `postfix status` was taken for "stopped".

**Fix.** The probe and `send` give that line where the port's service expects one. The folder is made absolute. Postfix counts as stopped only if its lock is free, and a failed reload is an error.

**Test.** `TestConnectBehindAProxyWithARelativeFolderAndALinkedFile` (`e2e/mail`).
