# Exim's cutthrough passes a forged header (F57)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** With `control = cutthrough_delivery`, a listed spam arrived with its sender's `X-Tallyfold`.

**Cause.** Exim sends the header on before its DATA ACL runs.

**Open.** The guide rules the option out. `TestEximsCutthroughPassesNoForgedHeader` is expected to fail.
