# Three liars emptied a tally (S9)

**Tests:** `TestLongAnswersHideNoHolder` in `internal/lab/ambush`; `TestRepeatsAndForgeriesInAnAnswerCostLittle` and `TestARetiredSourceAddsNoHolder` in `internal/core/inquiry`.

**How it showed.** Three liars each answered with one forged report 8,192 times over. `a report is saved, and the holders are []`, and the tally was not stale.

**Cause.** The asker verified a whole answer, repeats and all, and charged 180 ms for it. Answers share 100 ms a second, so the honest ones waited until the question had closed.

**Fix.** Reports are verified sixteen at a time, those that are known are skipped, and the first forgery ends the answer. A question or answer over 96 KiB is dropped
at its end too, as it already was on the way. If honest answers are late all the same, the tally is stale.

Reading that code showed another fault. An answer was judged only under the version that its sender named, so a retired source's stamps still added holders.
A report under an earlier version now counts only if the one that counts the epoch accepts its source, its holder, and its key at that date.

**Cost.** Signatures are checked in smaller batches.

**Attacked.** It held. But long answers that are true [crowded out the counts](a-hot-item-had-no-tally.md).

**Found by** a review of `2365766`.
