# The milter deleted waiting mail before the node had synced it (F78)

**Found by** a model that read the fixes outside the core, and had not written them.

**How it showed.** Six letters waited for a node. It returned, and was killed as soon as their files were gone. In three rounds, none of the 18 was ever counted; with the kill 3 s later, all were.

**Cause.** `POST /v1/mail` does not wait for the disk, so as not to delay live mail. The milter took its answer as leave to delete the only copy.

**Fix.** A message that is sent again says `kept`. The node confirms it as it does an observation, and notes it only then, where each refused try had been noted. All 18 letters are now counted.
The milter also keeps what a node refuses for a wrong clock, or for not knowing whether it is a member. That loss was only read.

**Tests.** `TestKeptMailIsAnsweredAndNotedOnlyOnceItIsOnDisk`, `TestMailThatAWrongClockRefusedForAnHourIsSentAgain`.

**Cost.** A new field in the API. Waiting mail goes 64 at a time and not 8, since each waits for a sync, and for the node to be sure of its clock.
