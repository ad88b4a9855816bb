# Five old cases with no test, tried under streams

Each was seen before [the switch](the-switch.md), and stood in the known issues with no test. We tried them at 6cec5d21 or just before, once each, on five shared cores and in 20 GB. Two rows go, and three stay, still with no test.

| | what was seen | what we tried | outcome |
|---|---|---|---|
| U24 | [An overload outlasted its cause, and some mail was never listed](promise-check-of-protocol-6.md) | Nothing new. [The same scene under streams](promise-check-after-the-switch.md#after-a-burst) left no confirmed campaign unlisted in the end, and `TestAllThatIsConfirmedInALastingOverloadIsListed` passes | **Dropped.** Reports no longer expire before they are proved. The slow recovery is U230, and refused mail is P12 |
| U31 | [`hostile` with claims left items unlisted among 200](many-runs.md) | The same workload and seed among 80, in the simulator. It outgrew the memory, and we stopped it before its audit. Until then `listed` held in 1,340 cases and `count` in 35,434, and no popular item went unlisted | **Dropped,** though its cause was never established, and it was not repeated among 200. Our one explanation was a large relay's room at its fallbacks, and streams refuse no true report. `TestAHolderWithNoHonestPathIsCounted` and `TestAFloodCannotKeepALargeRelayFromReporting` have its two halves |
| U20 | [Restarted nodes caught up too slowly](two-unexplained-failures.md#the-promise-checks-slow_anyhow) | `slow_anyhow` with the same seed, on three cores, which were 70% busy. `listed` broke for 1 item of 401, and `count` for none. All 40 nodes did list it | **It stays.** A fault began or ended about every second of that item's two epochs. We did not trace it, or stage it in the simulator |
| U22 | [Four low counts among 10,000](three-sites.md#10000-peers) | A slice of 10,000 with that mail. We stopped it at 9 GB or more, after 10 simulated seconds | **It stays,** with no verdict |
| U29 | [Junk left answers stale among 400,000](bugs/floods-held-items-up-in-a-large-network.md) | The same slice. We stopped it at 12 GB, after 10 simulated seconds | **It stays,** with no verdict |
