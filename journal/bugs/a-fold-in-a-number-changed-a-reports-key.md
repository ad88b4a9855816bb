# A fold in a number still changed the key of a spam report (F90)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** Four relays reported a spam that Postfix had folded within a telephone number, and a fifth accepted it. So did any fold in a word, if the header was `unavailable`.

**Cause.** [F80's fix](a-folded-line-changed-a-reports-key.md) chose a form by the header's keys. A number is not in the copy key, and only a header with a score had `whole`.

**Fix.** The header has `whole` whenever the message could become spam. Where it cannot tell, `report` and `clear` act on both forms.

**Test.** `TestACopyThatWasFoldedInANumberIsReportedAsItCame`.

**Cost.** 16 bytes of header, and up to twice the keys for a copy in doubt.
