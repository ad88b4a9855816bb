# Nodes were current while counting was behind (L130 b and c, U21, U22; L131)

**Narrowed.**

**Found by** a model that overloaded small networks, and had not written the code. U21 and U22 come from earlier runs, which we did not repeat.

**How it showed.** After a burst among twelve nodes on one core, 27 of 253 campaigns were denied past their deadline, and 104 had too low a count. No node was stale. After a cut of 11 among 36, 24 of 124 counts were too low.

**Cause.** Only a verified first proof with quiet holders could hold a pulse back. Mail at its holder could not, nor could a recount. And nothing slowed a large relay whose items the jury could not list.

**Fix.** A juror [votes for no pulse](../../docs/protocol-listing.md#pulses) while its own mail, or an ordinary item of its own committee, misses the deadline. Before that, a peer refuses mail by what its prover sees.

**What failed.**

- Going by the reports' dates. Liars choose those, and could have made a busy network stale with backdated claims. A prover now adds its own wait to its own holder's.
- Stopping pulses nine seconds before the deadline at every length of epoch. With epochs of ten seconds, twelve nodes were stale from 17 s after a burst began, before anything was due. It is now a tenth of an epoch at most, and a juror that sees an item miss the deadline is stale at once.
- Counting any arrears as a backlog. Liars who mailed honest relays 3,000 items a second then made all peers stale for ten seconds, when the first epoch closed. Only arrears from a cut count now.
- Having a large relay refuse at a quarter of an epoch's planned listings. Five relays then drifted apart, and only 2,998 and 5,257 of 20,000 campaigns were accepted by all within an epoch. With three quarters, and the juries' recent rate added, 17,202 were, but the slowest took 23 s. We chose two thirds. With debts and no refusal at all, the one core listed about 70 a second, and 8,242 items were still unlisted after 67 s.

**What remains (L131).** A backlog at a minority of the relays makes nobody stale. After the cut of 11 among 36, 29 of 111 counts were still too low at their deadline, for up to 12 s. No rule can mend that: those relays look just like a third of liars who were silent and then sent backdated claims, and answers are owed despite those.
With epochs under 90 s, peers that are not jurors can be current for up to eight seconds past the deadline (K350). That is by reading. With one committee of 18 or 24, a jury of 12 or 18 and epochs of 20 s, a stalled recount made every peer stale in time.

**Tests.** `TestNoCountIsShownAsSurePastItsDeadline` (internal/lab/ambush), `TestLargeRelaysConfirmNoMoreThanIsListedInTime` (internal/lab/sim). `TestNoCountIsShownAsSureWhileItsHoldersAreCutOff` is expected to fail.

**Cost.** A network that is behind flagged nothing, not even what it listed, [until that was mended](an-overload-stopped-all-flagging.md). On the simulator's overfull machine, 27% of the answers were stale, where the test had allowed 5%. Whoever fills most machines with mail that looks ordinary can bring that about, and whoever floods one relay with campaigns can make it refuse mail.

**L131, looked at again.** In two more runs of that cut, 14 of 108 and 24 of 119 counts were too low. The first items of the cut fall due 6 s after the heal, when the returning nodes have only just caught up; in a cut of 21 s they would fall due before it.
So only `stale` could cover them. But 11 liars of 36 can fall silent and return with backdated mail as often as they like, and promise 4 then allows 5 s of that in a minute. The two promises conflict, whatever the messages.
