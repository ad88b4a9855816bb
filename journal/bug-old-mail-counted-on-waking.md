# Mail that came during a pause was counted in the epoch of waking (M32, M40)

**Found by** a tester, on real processes.

**How it showed.** A paused node's relay had three messages in epoch 1, by the DNS list, Pyzor and the milter. Resumed in epoch 9, the node claimed them all, and so completed three listings. By reading, sightings that were queued during a wrong clock did the same.

**Cause.** A claim is dated when the peer takes it, and nothing that waited for the peer had a time of arrival.

**Fix.** What has waited for over an epoch is not claimed. The kernel dates each datagram, the inlet each sighting, and the milter its request, in `asked_ms`.

**Cost.** Those copies are not counted, nor are any claims from a milter whose clock is over an epoch behind its node's. Only Linux dates datagrams. `POST /v1/observations` has no date, and takes effect when it is read.

**Test.** `TestAQuestionThatWaitedOutAPauseIsDropped` (`internal/node/datagram`), `TestMailThatWaitedOutAPauseIsNotClaimed` (`internal/node/api`) and `TestASightingThatWaitsOutAWrongClockIsNotCountedEpochsLater` (`internal/mail/inlet`).

**Still open (M40).** A shorter wait can move a claim into the next epoch: `TestASightingThatWaitsIsClaimedInTheEpochInWhichItCame` (`internal/mail/inlet`) is expected to fail. To drop such copies would lose true mail at every epoch's end. What is left to try is that the peer takes a claim with its time of arrival.
