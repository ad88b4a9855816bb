# Liars kept a real item off the list by claiming it (A12)

**Tests:** `TestLiarsCannotLendARealItemTheirLoudness`, `TestLoudLiarsWhoJoinAnItemHoldNothingBack` and
`TestALoudProofOfARealItemDoesNotKeepItOffTheList`, in `internal/lab/ambush`.

**How it showed.** 21 liars of 64 flooded only the jury, and claimed an item that 8 quiet honest peers held. It was not listed in two epochs.

**Cause.** A member chose a proof's holders by its own levels, where those liars were quiet. The jury would not hear them.
Each retry took the next four liars, and the first had faded before it reached an honest holder.

**Fix.** With every other try the member offers all its holders. Each juror requests the quietest by its own levels, and gets
a proof of its own. The item is listed in 6.1 s; one that liars do not claim takes 0.75 s.

**Also tried, as an attack.** While a juror has a verified proof, it takes no other of the same count. So liars had every juror
verify the item's proof with their own names, again and again, among junk that was meant to sink its proposals.
In five such runs the item was listed within 9.2 s. The last test keeps the slowest of them; it passes without any further rule.

**Cost.** One more short message to each juror with some retries. At first it went beside the offer of a long proof, and busy jurors requested both.
 An offer names at most 32,768 holders, those with the lowest tickets.

**Found by** a review of `2365766`.
