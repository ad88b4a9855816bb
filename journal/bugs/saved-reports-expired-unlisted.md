# Saved reports expired unlisted (L130 a2)

**Fixed,** within the limits of a debt.

**Found by** a model that overloaded small networks, and had not written the code.

**How it showed.** Five of eleven relays, on one core, shared 1,000 campaigns a second for 20 s. Of 12,559 items, 6,109 were never listed, though those sampled were saved at all five holders. Nodes said `not_popular`.

**Cause.** A proof was valid for two epochs after its own. Jurors dropped theirs when they retired, and provers then gave up, whether or not any jury had judged the item.

**Fix.** What is unlisted when its epoch closes becomes a debt. That is logged, carried across restarts and roster versions, and proved until the list has had it. [Late proofs](../late-proofs.md) has the design.

**Tests.** `TestSavedReportsAreListedHoweverLateAJuryWorks`, `TestLiarsCannotListALapsedItemAgain`, `TestPeersThatMissedAListingDoNotRepeatItOrWaitForIt`, `TestALateCountIsNotPassedOffAsAPresentOne` (internal/lab/ambush);
`TestLiarsDebtsFillNeitherTheMemoryNorAnotherHoldersShare`, `TestADebtOutlivesACrashAtAnyMoment` (internal/core/prover).

**Cost.** Protocol 7, a new record in the log, and `late_by` in lookups. Up to 256 MiB of memory for debts, and about 32 MiB for lapsed entries at the planned rate. Members verify junk that is still unlisted after three epochs, while they have room for it, and juries go on listing it within their ration.
