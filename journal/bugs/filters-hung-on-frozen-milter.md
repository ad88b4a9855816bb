# Exim and SpamAssassin hung on large mail while the milter was frozen (M5)

**How it showed.** A message of 9 MB was still held after 40 s, and went on when the milter was thawed.

**Cause.** Exim's `readsocket` and Perl's `HTTP::Tiny` limit the wait for an answer, and not a write that has begun.

**Fix.** SpamAssassin's call runs under its own alarm. Exim has none to offer, so it starts a small Perl program, and writes to that on a Unix socket in its spool.
The program takes the whole request before it calls the milter, and ends after 6 s. Nothing that a sender wrote is among its arguments.

**Not taken.** A small request before the large one leaves Exim hanging if the milter freezes between the two, or within the message.
`${run}` has no standard input, and the header is not yet in the spool, so `curl` could have had it only as an argument.

**Cost.** Exim starts Perl for each message, and its recipe has a third file.

**Tests.** `TestEximGoesOnWhileTheMilterIsFrozen`, `TestEximGoesOnIfTheMilterFreezesWithinAMessage` and `TestSpamAssassinGoesOnWhileTheMilterIsFrozen` in `e2e/mail`.

**Attacked.** 45 messages went through Exim, 15 at a time, and each got its answer. Nothing checked that the Perl program ends; a test now does. Next door, [a long envelope](exim-long-envelope.md) went uncounted.

**Found by** a review of `2365766`.
