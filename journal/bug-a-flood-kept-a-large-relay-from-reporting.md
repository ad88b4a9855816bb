# A flood kept a large relay from reporting (N29): narrowed, with N81 open

**Tests,** in `internal/lab/sim`: `TestAFloodCannotKeepALargeRelayFromReporting` passes. `TestLiarsWhoKeepReceiptsCannotKeepALargeRelayFromReporting` is **expected to fail**.

**How it showed.** Seed 9102 of `hostile` with claims left 36 and 24 items unlisted among 200 processes. Each had four honest holders, of which one was
the relay with 380 messages a second, late in an epoch. The test is that made small, with the relay on a slow core. It was never stale and refused nothing,
yet 80% of the followed reports were never saved, and 17 of 26 items were not listed. Without the flood the same core carried all.

**Cause.** A peer whose ticks are late and busy holds its own new reports back, down to five a tick, since in an overload that relieves everyone. Here the work was
the liars' flood, so it relieved nobody. The newest epoch goes first, and the end of each was never sent. [The fix for late ticks](bug-late-ticks-held-a-relays-reports-back.md) had left out ticks that are busy.

That this is what happened in seed 9102 is inference: the signs are the same, but nobody recorded that relay's ticks. Those runs cannot be played again,
as their rosters followed from addresses that were drawn at random. A run's roster now follows from its trace and its start, which it prints.

**Fix.** Once five seconds of holding back have not mended its ticks, each prompt receipt earns a peer two first tries that take none of a tick's room (`reporter/earnings.go`).
So its rate doubles for as long as committees keep up. In a true overload over a third of the receipts are late, and then none earns. All 26 items are listed within 11 s.

**What failed.** Earning from the first late tick, for any receipt of a first try: the machines of `TestOverloadedMachinesGoOnListing` then sent far more than their jury could list,
and were stale for 12 s too long. Earning only while the member's proofs were listed in time noticed that too late, and halved their listings.
Earning by the few receipts that are prompt in an overload still cost a quarter of them.

**What is open (N81).** Liars who also batch the relay's reports first, and keep the receipts, make its committees look overloaded. It then earns nothing, and 14 of the 26 are not listed.
In `hostile` one liar in twelve does that; in the test all do. Holding nothing back lists all 26, but is what an overloaded network cannot bear. Left to try: heartbeats that say whether their sender is holding back, so that a peer does so only with most of its neighbours.

**Attacked,** with ten other speeds of that core. On one a quarter slower the flood alone leaves 8 of the 26 unlisted, though with no flood all are listed within 2 s:
`TestAFloodCannotKeepALargeRelayOnASlowerCoreFromReporting` is **expected to fail**. On one 28% faster, an eighth of the reports were never saved, as that relay was slowed too little to earn. Being slowed by half now does: `TestAFloodCannotKeepALargeRelayOnAFasterCoreFromReporting`.

**Cost.** None seen: those overloaded machines list 198 items a second, and 192 without earnings. A relay loses its earnings whenever its ticks are on time for a second or so, and begins again.
One whose core cannot both send its mail and take the receipts still loses reports.

**Found by** a run on real processes.
