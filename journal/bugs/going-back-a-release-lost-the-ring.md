# Going back a release lost saved reports (B5 = U1, B8)

**Found by** a model that tested backups, restores and upgrades on real processes, and had not written the code.

**How it showed.** Five nodes were killed, or stopped on a full disk, and 958722a was started in their folders. All denied a live listing, and a current tally was 0 for three saved reports.

**Cause.** Synced records stay in `ring.v1` until it is full or the node stops. 958722a ignores that file, and the log's names had not changed with it. A stop that could not empty the ring said nothing.

**Fix.** The log's files are named `.v4.log`, and those of format 3 are renamed at the start. Both releases refuse such a name. `formats.json` names the log too, so 32c8f12 also refuses an authority's folder. A stop that cannot empty the ring logs that.
One empty file with a later name would have been less work, but the old program's message names that file, and an operator would remove it.

**Cost.** There is no going back with the same `data/`, even after a clean stop. An upgrade on a disk with no room for `formats.json` is refused.
An authority of 958722a reads no mark, and stops only at a roster that it cannot decode.

**Tests.** The end of `upgrade.TestARunningNetworkIsUpgradedNodeByNode`, for each release; `wal.TestTheLastFormatOpensWholeAndIsRenamedWhereverThatIsCutShort`. The golden tests in `e2e/upgrade` now open 32c8f12's folders too.

**If every member lost `ring.v1` at once,** each took itself for restored, and tallies were stale. But once all were back they denied the listings that had been only in the rings.
A member that has no ring, and files that are too short for its mark, now takes only sound peers' word for its list. Failing that, it says `stale` of unlisted items for four epochs, through restarts too. Those listings are on no disk, and are not remembered.
To refuse the folder would let an operator put the file back, but would stop one node that the rest could refill. The test is `e2e.TestMembersThatAllLoseTheirRingsDenyNothingThatWasInThem`.

**The scripts of B5, B6 and B8,** and their controls, wait for 958722a to answer from a folder in which this release has run. So they now end undecided, at its refusal.
To meet them it would have to read what protocol 7 logs, and the ring. It can read neither, and would deny what is in them, which is the bug.
All six pass once ported. B5 and B8 then demand that refusal, and that this release still has the listing and the tally. In B6, 32c8f12 leaves the ring.
