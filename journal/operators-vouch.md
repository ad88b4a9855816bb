# Operators who vouch for drops and disks: a trial (R12, R16, B2)

**Not merged.** [The patch](trials/operators-vouch-for-drops-and-disks.patch) is on b66ac7ff. It follows [the decision](at-255bbc7b/README.md#what-was-decided) to take fixes that make an operator act after a disaster.

| bug | the patch | its cost |
|---|---|---|
| R16: a cut gets honest members dropped | nobody is dropped without a quorum's `absent --gone` | every absence takes the operators, and not only a disaster |
| R12: authorities that boot from snapshots sign a second roster of one version | they wait for `authority resume`, and not for half of the members | a lone authority needs that after each reboot |
| B2: a withdrawn vote comes back | a withdrawal is confirmed only once a quorum has heard it. A lone authority's vote for a size that is in force still comes back | withdrawing fails while the others cannot be reached |

The marked tests of R12 and R16 pass with it.

## Why it waits

- The first row ends a documented behaviour of ordinary life: a member that is silent for three days is dropped. The checks of [a dropped member's mail](bugs/mail-of-a-dropped-member-listed-nothing.md) rest on that. A rule that needs the operators only beyond some share of the members may do instead.
- It replaces about fifteen tests, which nobody else has read.
- The jobs `upgrade` and `rosterchange` were not run on it, nor was the race detector. `growth` failed three times on two crowded cores, once with the old rule for drops.
