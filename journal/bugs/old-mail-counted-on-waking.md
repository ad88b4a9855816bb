# Mail that came during a pause was counted in the epoch of waking (M32, M40)

**Found by** a tester, on real processes.

**How it showed.** A paused node's relay had three messages in epoch 1, by the DNS list, Pyzor and the milter. Resumed in epoch 9, the node claimed them all, and so completed three listings. By reading, sightings that were queued during a wrong clock did the same.

**Cause.** A claim is dated when the peer takes it, and nothing that waited for the peer had a time of arrival.

**Fix.** What has waited for over an epoch is not claimed. The kernel dates each datagram, the inlet each sighting, and the milter its request, in `asked_ms`.

**Cost.** Those copies are not counted, nor are any claims from a milter whose clock is over an epoch behind its node's. Only Linux dates datagrams. `POST /v1/observations` has no date, and takes effect when it is read.

**Test.** `TestAQuestionThatWaitedOutAPauseIsDropped` (`internal/node/datagram`), `TestMailThatWaitedOutAPauseIsNotClaimed` (`internal/node/api`) and `TestASightingThatWaitsOutAWrongClockIsNotCountedEpochsLater` (`internal/mail/inlet`).

**That left shorter waits (M40),** which could move a claim into the next epoch. To drop such copies would lose true mail at every epoch's end, so the peer now takes a claim with how long it has waited, and dates it when it came.
That is the sum of its waits in the milter (`waited_ms`), in the node's socket, in the inlet and for the peer. It is filed under the roster version of its date, or discarded if the peer did not count then.
`asked_ms` would have been simpler, but a milter on another machine with a slow clock would then have given claims wrong dates. Time on the way between two machines is not seen.
`POST /v1/observations` is as it was: it says nothing of when the mail came, and its answer names the epoch.

The tests are `TestASightingThatWaitsIsClaimedInTheEpochInWhichItCame` and `TestASightingThatWaitedInTheSocketIsClaimedInTheEpochInWhichItCame` (`internal/mail/inlet`), `TestAQuestionThatWaitedIsDatedWhenItCame` (`internal/node/datagram`),
`TestAClaimIsDatedByTheFiltersWaitAndNotByItsClock` (`internal/node/api`), `TestAClaimThatWaitedCountsAcrossARosterChange` (`internal/core/peer`) and `TestAClaimThatWaitedCountsInItsOwnEpochsAlone` (`internal/lab/ambush`).
