# `setup` garbled the milter's options (X310)

**Found by** a model that had not written the code.

**How it showed.** A `MILTER_OPTIONS` that went on in a second line had its quote closed early. And `--hosts` replaced the operator's own `--listen`, even a Unix socket, so that Postfix lost the milter.

**Cause.** The pattern took an unclosed quote, and `--hosts` counted as naming both ports.

**Fix.** Only an assignment that means the same to systemd and to a shell, on one line, is rewritten. `--hosts` opens only the usual ports. It keeps one that other hosts can reach, and refuses any other by name.

**Tests.** `TestSetupLeavesMilterFlagsThatItCannotKeep` (`internal/cli`). A case of `TestSetupKeepsTheOperatorsOwnMilterFlags` demanded that the socket be replaced, and now has the usual port.
