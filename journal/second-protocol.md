# The second protocol: where it follows its design, and where it does not

## The problem

The first protocol (commit `3af02e5`) was quick at 1,000 peers only because of short cuts that a large network could not take.
It had three regimes and twenty rules for overload. A design for a second was ready, modelled but not built.
This page lists what we changed while building it. The larger changes have pages of their own.

## What we kept

One path at every size; tickets in the evidence; a report sent once, on several paths; sharing early; counts on a ladder; juries drawn
from the roster's seed; proposers linked straight to their jury; the quietest holders first; and no beacon.

## What we changed

| the design | what we built | why |
|---|---|---|
| Forwarders spot-check, and a flow of forgeries is closed | Every peer verifies what it carries | A false message then convicts the neighbour that sent it, and no state is kept for flows. It costs 170 signatures a second, about a tenth of a peer's CPU by the profile. We did not build the other side |
| BLS receipts, one in eight checked | Ed25519 receipts, all checked | [signatures.md](signatures.md) |
| Votes go to twelve editors, who relay proposals | Votes go to the proposer alone, and every juror can propose | [proposers.md](proposers.md) |
| Links number their frames and resume | A silent link is closed, and its ends compare checksums | One mechanism then serves a cut, a restart and an empty disk. See also [silent-links.md](silent-links.md) |
| Protocol Buffers | A header of varints, and packed bodies | The bodies were packed by hand already. It removed 7,400 generated lines |
| A report is filed anew under a new roster | It is always filed under the epoch of its date | So "inheriting" and "settled networks" are gone |
| A recount names its item by a short hash | It repeats the item | Not built. Updates are a twelfth of a peer's bytes |
| A busy last hop offers holders' ids before proofs | Jurors are sent every proof, and drop the dearest unverified | Not built. It is why junk is dear in bytes: [fairness.md](fairness.md) |

## The order of work

The issue asked for the risky parts to be settled by experiment first, and for the new core to be built beside the old. We measured
[signatures](bls.md) first and had the simulator's [limits](limits.md) first. But the tick and the fairness rule were tried only on the finished core,
and the specification was attacked after it had been built. Both turned out to need changes, which were cheap because the core is small.
The two cores never shared a tree: they are compared commit against commit, in `958722a:docs/performance.md`.

## What was wrong at first

The first run in the simulator kept every promise. The tenth did not: a report that came late was never counted with those of the next epoch.
After that, most faults were found by models that had not written the core: seven by its [tests](../docs/core.md), nine by [attacking it](attacked.md), four by the
[lab's port](lab-second.md), and two from outside. Two more showed only on 1,000 real processes:

- An answer could name one epoch and lack entries that expired with the next. The list expired in a tick, and the epoch was published at its end.
  The first protocol had the same race; its checker did not look. It gave 31,649 violations in the first run, all in a few reads of the whole list.
- Junk recounts starved real ones: [fairness.md](fairness.md).
