# A report is verified when it is used

**The problem.** A fingerprint cost the network 67 signature checks: 22 by carriers, 42 by the members of its home and twin, and the rest for receipts and proofs.
That was a quarter to a third of a node's CPU. But four reports in five are of mail that nobody else gets, and are never counted.

**The rule.** Carriers and members take reports on trust, and verify a secret one in 32. A lane that brings one forgery is never trusted again.
A member verifies what it counts, and what it sends of its own: batches, shares, proofs, answers and hand-overs. The protocol has it in full, and `member/trust.go` the code.
Trust ends for a holder who is out of room, so all the rooms and bounds of a flood are as they were. At first it ended for the whole epoch, which made [a cliff](bugs/full-machines-list-little.md#a-cliff-at-four-times-the-planned-mail).

| option | outcome |
|---|---|
| Authors sign batches, and a forgery bans the author | Not built. It takes a new record in the log, a check for each batch, and rules for a banned author's sealed batches. Links are already authenticated. |
| Trust the link that pushes a batch, and verify one that is fetched | **Built.** Catching up costs what it did. |
| Trust only batches, and verify all that paths bring | Not built. By arithmetic that leaves 46 checks of 64. |

**What a forgery could do while it is stored,** and why it cannot.

- *Take a true report's place.* When a different report comes for a slot, the one that is there is verified.
- *Answer a probe.* A name is of an item, so a probe now ends with a sum of the reports themselves. If the member's is another, it verifies them.
- *Make a round's sum agree.* Forgeries cost nothing to make, and by Wagner's method eight of them give any 64-bit sum for about 2¹⁹ hashes. So sums are salted, and each way has its own salt. The member must then keep every term: 50 bytes for a report, where it took 40.
- *Spoil a batch that others must fetch.* An honest member may have signed for it. So whoever finds a forgery keeps the true reports, and bans only a sender of which none is true.
- *Get an honest carrier banned.* A ban on a path is now for one link, path and origin. Reports on detours are still verified at each hop, since a liar can name any origin there.
- *Delay a listing,* by spoiling a proof. An item's reports are verified before any proof of it is planned. At first recounts were [exempt](bugs/forgeries-misled-the-prover.md).

**What failed.** At first, what was taken on trust used no holder's room. That gave every holder the whole common room besides its own, and the scenes of crowding could no longer be set up.
Now it is charged like the rest. A refusal has the member verify all of that holder's, looking at 250 reports a tick, and forgeries give their room back.

**What is left.** The few forgeries that get in make their victim a little louder at that member, and its sums differ until the epoch closes.
