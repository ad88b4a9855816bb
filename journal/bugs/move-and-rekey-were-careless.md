# `move` made a secret public, and a repeated `rekey` changed the key again (O14, O4)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A `node.toml` of mode 640, with the DNS list's secret, was 644 after `move`. A `rekey` that was killed, granted and given again made a third key, and never named the first.

**Cause.** The file was always written as public. `rekey` kept no note of what it had begun.

**Fix.** The file keeps its mode, and `doctor` fails if all can read its secret. `rekey` notes the key that it replaces, and finishes that change first.

**Tests.** `TestMoveKeepsTheSettingsPrivate`, `TestRekeyGivenAgainMakesNoThirdKey` (internal/cli), and the doctor's case "secret on show".

**Cost.** None.
