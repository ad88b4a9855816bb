# Flapping links, or much mail, stopped all of a holder's retries (S8)

**Tests,** in `internal/lab/ambush`: `TestFlappingLinksStopNoRetries`, `TestFlappingLinksStopNoRetriesAtThePlannedMail`, `TestABusyRelayStillRetries`.

**How it showed.** An eighth of a relay's neighbours dropped their links for one second in four. It then sent 281 kB of probes a second and no retry, so a report whose first try was lost was never counted. 700 messages a second did the same with no liar.

**Cause.** Each seeming heal put every watched report back in the queue of probes, and probes were served before retries from the same room.

**Fix.** The rule that guessed at heals is gone: see [rounds](a-report-was-lost-with-its-probes.md). Retries are served before all that is for saved reports. The end of a real cut hastens at most one round in a round's time.
A reporter is no longer told how many neighbours are heard, so the lone reporter's test now closes the flapping neighbours' paths instead.

**Cost.** None. A relay near its limit sends its first probes late or never; its rounds have a budget of their own.

**Attacked.** With probes served first again, the busy relay's test fails. The lone reporter's flapping test does not, as nothing in a reporter now reacts to flapping; the test on whole peers is the one that guards against that.

**Found by** a review of `2365766`.
