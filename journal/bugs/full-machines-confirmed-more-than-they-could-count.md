# Full machines confirmed more than they could count, and were stale (L130 c)

**Found by** a design review, by a model that had not written the code. It saw that `TestAFullMachineStaysCurrent` had been narrowed twice after failing.

**How it showed.** Among 130 simulated peers with far too few cores, 56% of the answers were stale, where the test at 32c8f12 allowed 5%. From 33 s on nearly all were. The narrowed test excused them, since counts were overdue.

**A wrong guess.** We had held that the old limit demanded wrong answers: a peer whose counts are overdue must be stale. But a peer can also refuse the mail, so that no count is overdue. Both demands can be met together.

**Cause.** Peers confirmed about 100 campaigns in the first 15 s, of which 42 still lacked their counts at 48 s. They began to refuse only once counts had waited for a whole epoch.
And for two epochs after its first refusal, a peer that was short of CPU took its relay's backlog whatever the counts.

**Fix.** Where the pace is below the planned mail, a peer refuses once counts have waited for a third of an epoch. It takes no backlog meanwhile. Each row is one run of that scene:

| | stale | deliveries accepted a second | campaigns listed by the end |
|---|--:|--:|--:|
| As it was | 56% | 496 | 300 |
| Never take the backlog | 25% | 443 | 236 |
| Always refuse after a third of an epoch | 24% | 429 | 239 |
| Both of those | 1.1% | 363 | 244 |
| Refuse after 0.45 of an epoch, and take no backlog meanwhile | 22% | 376 | 270 |
| **Refuse after a third, and take no backlog meanwhile** | 2.1% | 364 | 207 |
| Refuse all mail while short of CPU | 0.05% | 53 | 5 |

The limit of a third was chosen on this one scene and seed. We did not choose the fourth row, since it deletes the rule by which [a dip's few refused copies](a-holder-took-its-copy-too-late.md) still count with the others. To withhold the backlog whenever counts are behind, at any pace, failed the test of that rule.

**Test.** It has the limit of 32c8f12 again, on all answers. It also keeps the later demand to be stale while counts are overdue. The last row shows that refusing would pass both, so it also wants 150 campaigns listed.

**Cost.** Such machines accept a quarter less mail, and list a third fewer campaigns in that run. The rest stays with the relays, which are told so.
