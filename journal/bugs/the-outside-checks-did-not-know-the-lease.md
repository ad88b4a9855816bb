# The outside checks did not know the lease (U38, U39): partly open

**Found by** a model that ran them on real processes after [the lease](../the-lease.md) was built.

**How it showed.** The promise check took a held listing for a stale node, and failed `available` in three scenes of six. It still excused a denial early in a cut, or after a short pause.

**Fix.** A lookup may be stale alone if its item is shown within 10 s. The excuses are gone, and the outside check has the new rule `undenied`.

| run, on three cores | result |
|---|---|
| `naps`, `blinks`, `halves`, `split_reseed`, `reseed_twice`, seed 1091251 | held, when the same records were judged again. No node denied what another had shown |
| `rollback`, the same seed | 6 s stale at 25 nodes. Four were holds that the power cut ended, for which the rule now allows. The three nodes whose logs we read were current 4.7 s after the last came back |
| `rollback`, seeds 610902 and 610909, which [had failed](../promise-check-of-protocol-6.md) (U39) | held. Nothing was changed for it |
| outside check, seed 90211 (U38) | did not finish: a fault found no committee in a tally, just after restarts. It now asks for up to 10 s |
| the same again | **failed:** `listed` 31 and `count` 41 of 1,790, `available` 27 of 2,520, `saves` 2, `rate` 6, `takes_mail` 536 of 24,837. Nothing was lost or wrongly denied; `undenied` held in 15,470 cases |

**What is open.** That run had 70 nodes on three cores, where five were once 65 to 85% busy. We did not measure the load, but lists took up to 5 s to come, and a node found itself paused. The same seed [held on seven cores](../promise-check-of-protocol-7.md), with later code.
The late listings that were printed follow the restart of all nodes. The refusals are the 429 of a full node, and the failures of `rate` a restarted node that still had no epoch.

[Later runs](../long-soak-fourth.md#u38-the-outside-check) measured the load, and traced both failures.
