# Exim's cutthrough passes a forged header (F57)

**Found by** a model that tested the fixes of the mail connectors, and had not written them.

**How it showed.** With `control = cutthrough_delivery`, a listed spam arrived with its sender's `X-Tallyfold`.

**Cause.** Exim sends the header on before its DATA ACL runs.

**Fix.** If a message has such a header, and Exim has opened a connection for it, the recipe has it queued. That calls the cutthrough off. The test is `TestEximsCutthroughPassesNoForgedHeader`, whose Exim now runs its queue.

**Cost.** The message waits for the next run of the queue. So may one for which Exim made only a callout.

**Open.** Other mail gets no header. The same rule would give it one, but the DATA ACL cannot tell a cutthrough from a callout, and so all mail of a site with callouts would wait. `TestEximsCutthroughGivesMailItsHeader` is expected to fail.
