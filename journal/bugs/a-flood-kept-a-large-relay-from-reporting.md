# A flood kept a large relay from reporting (N29, N81)

**Tests,** in `internal/lab/sim`: `TestAFloodCannotKeepALargeRelayFromReporting`, `TestLiarsWhoKeepReceiptsCannotKeepALargeRelayFromReporting` and `TestAFloodCannotKeepALargeRelayOnASlowerCoreFromReporting`.

**How it showed.** Seed 9102 of `hostile` with claims left 36 and 24 items unlisted among 200 processes. Each had four honest holders, of which one was
the relay with 380 messages a second, late in an epoch. The test is that made small, with the relay on a slow core. It was never stale and refused nothing,
yet 80% of the followed reports were never saved, and 17 of 26 items were not listed. Without the flood the same core carried all.

**Cause.** A peer whose ticks are late and busy holds its own new reports back, down to five a tick, since in an overload that relieves everyone. Here the work was
the liars' flood, so it relieved nobody. The newest epoch goes first, and the end of each was never sent. [The fix for late ticks](late-ticks-held-a-relays-reports-back.md) had left out ticks that are busy.

**The seed itself** is too large to simulate in 8 GiB, so we folded it: `hostile` with that seed among 30 peers for three epochs, with the large relay's own mail from the trace of 200, and its 459 campaigns that have three other honest holders.

| the relay's core | `5cb41b9`, which failed | the same, but holding nothing back | `0163709` |
|---|--:|--:|--:|
| 0.17 | 0 items late | | |
| 0.135 | 223 | 0 | |
| 0.1 | 381 | | 0 |

Those that we read had four holders, one of them that relay, and at 0.135 nearly all came in the second half of an epoch. So that one rule makes the seed's fault, and it is gone.
Nobody recorded the real relay's ticks, and the first failure, which saved 99.8% of reports, may have been [S5](a-crowded-out-holder-was-never-counted.md). Those runs cannot be played again,
as their rosters followed from addresses that were drawn at random. A run's roster now follows from its trace and its start, which it prints.

**Fix.** Once five seconds of holding back have not mended its ticks, each prompt receipt earns a peer two first tries that take none of a tick's room (`reporter/earnings.go`).
So its rate doubles for as long as committees keep up. In a true overload over a third of the receipts are late, and then none earns. All 26 items are listed within 11 s.

**What failed.** Earning from the first late tick, for any receipt of a first try: the machines of `TestOverloadedMachinesGoOnListing` then sent far more than their jury could list,
and were stale for 12 s too long. Earning only while the member's proofs were listed in time noticed that too late, and halved their listings.
Earning by the few receipts that are prompt in an overload still cost a quarter of them.

**Attacked (N81).** Liars who also batched the relay's reports first, and kept the receipts, made its committees look overloaded. It earned nothing, and 14 of the 26 were not listed.
On a core a quarter slower the flood alone left 8 unlisted. On one 28% faster, an eighth of the reports were never saved, as that relay was slowed too little to earn. Being slowed by half now does: `TestAFloodCannotKeepALargeRelayOnAFasterCoreFromReporting`.

**Second fix.** A heartbeat says whether its sender is holding reports back. While most neighbours are not, a peer that has held back in vain needs no receipts, and may retry beyond its room too. Liars are too few to feign that, or to hide it.
Both cases now list all 26 within 7 s, and save 90% and 83% of the reports. Without the retries the first saved a third. Sending while updates waited made the slower relay stale for 6 s, so those come first.

Of nine more cases, seven list all. The two that do not have cores of 0.04 and 0.035, which cannot carry that mail with no flood either: 85% and 50% of it is then saved. That is [an overload](a-burst-was-accepted-and-never-listed.md).

**Cost.** A byte in a busy peer's heartbeats, which others may ignore. Nothing else was seen: those overloaded machines list 198 items a second, and 192 without earnings. A relay loses its earnings whenever its ticks are on time for a second or so, and begins again.
One whose core cannot both send its mail and take the receipts still loses reports.

**Found by** a run on real processes.
