# A low count outlasted the right one (U231)

**Fixed.** **Found by** a model that had not written the code, with [the window check](../promise-check-after-the-switch.md#what-it-found).

**How it showed.** After a wipe or a power cut, a campaign of 32 holders showed a count of 4 for an epoch, and was then only `reported`.

**Cause.** A lookup gives an item's highest entry, so a later and lower one shows once the higher has expired. Two rules let such an entry stand:

- An epoch whose copies add nothing to the count gets no entry, so keepers prove the next one, to make the listing last. A wiped keeper did that with the four reports that it had back. The rest saw an entry for that epoch, and asked nothing about its count.
- An entry covered the next epoch's counts, even where that epoch had a lower entry of its own. No prover would then raise that, and no juror would have heard it.

**A wrong guess.** We first blamed a prover that lacks the list, and so makes a first proof. In the simulator such provers did send one, but no jury certified it: jurors with the list ignored it, and those without it proposed nothing.
Twelve runs of the check's mail with random wipes did not show the bug either, since a simulated peer has its reports back within a moment. It shows once the older reports are held up for a few seconds.

**Fix.** Keepers also prove the next epoch if its count would fall by over a fifth. An epoch that has an entry is no longer covered by the one before.

| | `TestWipedMembersThatProlongAListingLeaveNoLowCount` | `TestAnEntryThatOutlastsAHigherOneLeavesNoLowCount` |
|---|---|---|
| the first rule alone | passes; it gave 4 for 32 before | 4 for 32 |
| both | passes | passes |

Among 36 real nodes, `committee slow_committee` and two runs of `handovers` then had no low count in 41,770 lookups. That shows little, since a run of `handovers` before the fix had none either.

**Not built.** A wiped keeper could hold its proofs back until it has caught up. That would delay true listings after every restart, and a lying proposer could still add such an entry.
A keeper could refuse to prove less than is listed, but a count rightly falls as reports leave the window.

**What remains** is within promise 1, which gives each further copy two epochs. A campaign that has lapsed is listed again with the least count, like a new one, until its recount. That showed once in the twelve runs, for 0.4 s, and the window check would call it too low.
By reading, a liar can also prolong a listing by an epoch with the least count, if it has that certified after the keepers' last look at the item.
