# After an outage, a tally names the version before (A131, H9)

**Found by** the promise check, and again by a model that checked a record against the core's promises.

**How it showed.** In the promise check's `dark_handover`, seed 90204, all nodes were down through epochs 4 and 5, and version 2 began with epoch 4.
Then 43 tallies of epoch 5 named version 1, and were signed by its committees. None lacked a saved report.

**Cause.** `Peer.countedUnder` takes an epoch in which only the old version has made updates for one in which the new version had not yet spread. An outage can leave the same.
The committees of both versions are asked, so the holders and the count are right. The test fails at `5c2b403c` too, and 958722a has that function.

**Fix.** Old juries work on after every change, so their updates show nothing. An epoch now counts as an earlier version's only if that version made heads in it, which takes a majority that lacked the new one.

**Not tried.** A peer that had the version in time could go by the roster. But one that got it late would still name another committee.

**Test.** `TestAnEpochOfAnOutageIsTalliedUnderItsOwnVersion`.

The script that showed it on real processes depends on timing: in our one run without this fix it passed too.

**Cost.** None found.
