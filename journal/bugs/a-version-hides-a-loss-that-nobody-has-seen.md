# A roster version hid a loss that nobody had yet seen (Y69)

**Found by** a model that tested the fix of [H16](a-new-version-hid-a-loss.md) on real processes, and had not written it.

**How it showed.** Among 50 members, two committees of four lost their disks, and were back in the last epoch before a reseed. Then 3 to 8 of 24 saved reports had a tally of 0 that was not stale. If they were back two epochs sooner, those were stale.
No wipe was needed: the tally was also 0 while both committees were merely away over the change.

**Cause.** A keeper noted a loss only when a partner told of it, under the old version. Silence passed for having nothing to hand over.

**A first fix** had keepers ask restarted partners until the version's end. That left those who came back later. We thought that noting silent partners would leave tallies stale for a window after a mere cut. It does so only if the note cannot be withdrawn.

**Fix.** The burden is turned round (`window/elders.go`). Every old committee counts as lost, until the keeper or a mate has taken all from one of its members that still has its past. A wiped member remembers under which version it was given the past again, and says that it lacks that of its old committee.
So a committee that was only away is heard when it returns. The notes and the asking of the first fix are gone.

**Not chosen.** To need most mates' word. Among 1,000, a keeper's partners leave out about a quarter of the old committees, so a third of liars could keep many tallies stale. One mate's word is enough, so one liar can hide a loss. It could before, by telling its wiped mates that it had the past (P5).

**Cost.** Until the old committees are heard, a page to a mate names them: about 40 bytes each, for an epoch or two. Mates are asked every 1.5 s for up to 10 s, and the log's note has two more numbers. No message is new.
If both committees stay away over two versions, their items can be stale for a window, though nothing is lost.

**Tests.** `TestAVersionHidesNoLossOfKeepersThatAreOnlyJustBack`, and those in `internal/core/window/elders_test.go`.
