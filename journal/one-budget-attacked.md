# The one budget, attacked on paper

A model that had not written it read [the first draft](trials/one-budget-first-draft.md). [The design](one-budget.md) takes nearly all of this.

Worst first. Nothing was run. Code is under `internal/core/`.

## 1. Catching up starves, and higher classes wait for it

Mail yields at 30 ms, so a full machine settles there. Catching up then keeps its floor: **1.5 ms a second.** A measured hand-over takes about 8 core-seconds a node, which becomes 90 minutes. Class 4 also holds:

- Recounts. Overdue ones stop pulses (`peer/strain.go`, `weighBacklog`), so **all stay stale** while mail is accepted.
- Recalled rows, which a campaign across a version needs (`plane/recall.go`). With no window it has only two epochs.
- Shared rows and cold shelves, which seals and tallies await (`plane/sign.go`, `gather`).
- Late rows and proofs. Confirmed mail that ages falls behind new mail, against load-6 and saved-15.

**Sure** of the dependencies; the steady state is likely.
**Change:** work takes the class of whatever waits for it. Owed counts, recalls and quiet late proofs are listings. Confirmed mail precedes new mail.

## 2. The brake lets liars stop mail

Liars make one item quiet to keepers and loud to the jury, so that it is never listed (`plane/prover/flight.go` records this). One for each committee holds every brake on. Most reports never become listings, so seals fall far below the mail, and to zero in a lull. Idle nodes refuse, against load-8.

It also brakes badly. Streams deliver unsealed reports anyway. Holders retry on three paths and other committees (`plane/limits.go`), adding work. At three times capacity, refusal begins after an epoch, with two epochs of backlog, before the lease. `TestLargeRelaysConfirmNoMoreThanIsListedInTime` should fail.

**Fairly sure. Change:** drop it. Keep `Outruns` and `Lags` (`plane/prover/own.go`): a holder's own unlisted items are its own backlog, and they exist because receipts are too quick.

## 3. The refusal rule locks at zero

A node that is cut off, restarted or lately idle saves nothing, so one unsaved report is too many. That breaks load-12. Also, without the line, holders admit different subsets of a campaign at different times (`peer/room.go`, `Screen`). With no window they miss each other, so accepted work lists little.

**Sure** of the first; the second is likely.
**Change:** allow at least a fixed burst, exempt cut-off peers, and leave out resting reports. Measure listings for each accepted report with no window before deleting the line.

## 4. The ballot rules give liars the jury

- **Oldest first.** Every rank may propose about every two seconds, and a hearing lasts 5 to 8 s (`juror/voter.go`). Among 67 lying jurors, the oldest is nearly always a liar's, with absent or costly proofs. Voters then fetch nothing else.
- **Naming.** Liars name every entry, or a different third each. "The rest" is empty. Honest voters' differing gaps do the same.
- **Halving.** Liars withhold votes, and ballots are slow at any size. Even without them, a beat is 400 ms and loaded round trips were 600 to 900. Proposals shrink to nothing, while each costs every peer a pairing.
- Splitting voids the votes cast, and exceeds two proposals a beat (`ProposalsPerWait`).

**Sure, as written. Change:** serve the lead's oldest first, with a small share for other ranks in turn. Never wait on absent proofs. Remove an entry only if over a third name it, and split once. Keep the floor of 64, and judge slowness by `ballotTime`.

## 5. Junk need not be in the junk class

A holder's allowance is four times the planned mail. A lying third can so have **two thirds of the first lane.** In the collapse, junk stayed within its allowance, and was proved as ordinary mail. Cause B survives.

Conversely, honest work falls:

- A large relay's mail uses the slow lane, and would get 0.5 ms a second. That breaks load-4 and `TestAFloodCannotKeepALargeRelayFromReporting`.
- Honest links carry unverified forgeries, and are then suspected (`plane/forgeries.go`). Liars can demote them.
- A carrier can slow others' rows (`plane/admit.go`, `slowed`).

`Loud` is the sender's own flag, and pricing a proof is itself work.

**Sure. Change:** under load, shrink allowances towards the median holder's, and take turns by holder. Slow rows with earned places (`plane/ration.go`) are mail. Suspicion costs only the extra verification. Charge pricing to the sending link.

## 6. Lateness does not see lines or disks

With 1 Mbit/s or slow syncs, ticks are punctual and all rates reach their maximum. `Pressed` now covers both (`isStrained`, `measureRoom`). Dealing and junk then fill the sync that a witness's vote awaits. Nodes have already reached their slowest tempo with ticks 5 ms late.

`TestFullLinesGoOnListingWhileLiarsMisstateThePace` and `TestThinLinesStayCurrentWhileFastPeersListAFlood` should fail.

**Sure** of the gap. **Change:** sync time and the median link's strain also cut classes 3 to 5. Keep the lines' reserve.

## 7. Jurors are still cut first

Equal cuts and steps bring all nodes to equal rates. Within listings, provers then keep theirs while the busier jurors are bound. In the collapse proving doubled, and the jury's share fell. Votes are class 1, but wait for class 2. Its floor verifies 28 proofs a second, or under four with draws.

The marks do not come from deadlines either. Machines listed nothing at 22 ms late, where neither mail nor listings yields. Ten hops with 200 ms ticks, 60 ms late, can take 2.6 s before any sync.

**Likely. Change:** rank verifying the lead's proposals, and serving their proofs, above new proving. Cut lower classes also when the peer's own heads are old and its ticks late.

## 8. The controller winds up, and moves in step

Unused rates grow to half a core. Among 600 a node has about 5%, so eight cuts pass before any binds. That is 4 s of a head's 4.5. Everyone then cuts and grows together. On a fortieth of a core, the first full tick lasts a second, about a pause. `FirstWork` prevents that today. Nor is lateness equal: Linux appears to have piled nodes on some cores (`a-full-machine.md`).

**Sure** of the windup. **Change:** cut from what was spent, cap each rate at twice that, and stagger the steps.

## 9. The arithmetic

- With 1,000 on 32 cores, the lab and liars leave about 3% for each honest node. It needs 4.2%, so it is overloaded in calm until that falls.
- The collector, frames and "the rest" are 26 to 28% in the larger shape. The table's five prices miss most of that, so "under a fifth" fails. `Poll` and `Send` run outside `Tick`, and clients and syncs on other goroutines.
- Three certificates a second cost 3.6 ms. Class 1's share of the floor is 3.
- 25 ms in a 200 ms tick is an eighth of a core. Jurors among 3,000 took 29 to 47%.
- A lone core does change: today inbox, plane and juror have about 25, 12.5 and 22 ms each.

**Sure** of the sums. **Change:** give rates by the second, and cap ticks at half their length. Price frames, syncs and allocations. Let the driver pass measured CPU as an input, as it does time. Seeds still replay.

## 10. Smaller

- A stand-by that needs room never comes on full machines, so a silenced jury stops listing for its epoch. **Likely.** Delay it only, as `feed/pulses.go` does.
- No prover knows other committees' flights. One window was tried, and jurors still held 6,000 proofs. **Measured.** Let jurors pull proofs.

## Simpler

Keep the inbox's fair queues and per-kind limits, which bound liars inside a class. Charge everything, use fixed shares, and adapt **one** rate, with jurors' ballots exempt. Under load, ration by holder. Add rates for each class only if 600 nodes show the need.
