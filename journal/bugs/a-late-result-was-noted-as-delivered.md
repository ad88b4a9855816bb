# A result that came too late was noted as delivered (F82)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** After the milter was paused for 7 s, Exim delivered popular mail as `unavailable`, and `watch` never named it.

**Cause.** The milter woke, and had the node judge the message. The node noted it as marked, though the filter had gone.

**Fix.** If a result is ready later than the recipes wait, the milter sends the message again as `unanswered`.

**Test.** `TestMailWhoseFilterHasGivenUpIsNotedAsUnanswered`.

**Cost.** `watch` may name a copy that was marked in the last half second, or by a mail server that waits longer.
