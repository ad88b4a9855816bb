# Members that had lost their disks listed items again (Y90)

**Fixed,** in both ways that were seen.

**Found by** the promise check, with seed 3090301.

**How it showed.** The counts were true, but the listings were repeats, with no new copy.

- In `clearings_rollback`, eight of twelve came back from a power cut with old or empty disks. They listed two items late, whose entries the other four still showed.
- In `slow_anyhow`, an item of epoch 9 was listed late in epoch 16, as of epoch 12. Two of its holders had come back in that one, and six members had then lost their disks.

**Cause.** We read both from the records, and staged them in virtual time. Unsound members paid debts at once, though they may lack entries that have not expired.
And only a prover's own notes keep a renewal from repeating a listing. Jurors go by the proof's epoch, which is the renewal's.

**Fix.** An unsound member keeps a debt from before its start until that epoch's entries have expired. One that started with an empty or old disk proves earlier copies in the epoch of the last, if those prove as much. Jurors that remember the listing then pass it over.

**Rejected on paper.** If debts waited until the member is sound, it would deny their items for a moment then. Jurors cannot refuse every proof in which only renewals are fresh: [a further copy](a-further-copy-lists-nothing.md) can need one.
Our first fix changed only debts, and the test then listed the item again while the renewal's epoch was open.

**Cost.** After an outage, such a debt can wait one epoch longer.

**What remains** is as [the juror's page](../../docs/protocol-listing.md#late-proofs) says: once most jurors have lost their disks, a true, lapsed item can be listed once more. A renewal can do that too, through a member that was away for the whole listing, or has restarted again since it lost its disk.

**Tests.** `TestOldDisksRepeatNoListingThatTheRestStillShow` and `TestALostDiskRepeatsNoListingForARenewal`, and `TestAMemberThatMissedAListingDoesNotRepeatItForARenewal`, which is expected to fail (internal/lab/ambush).

## Under streams (U260, fixed)

The promise check's `rolling` restored all members from backups, a third at a time. Three items that had expired 41 s before were then listed again, one with 4 for 16 holders. `TestRestoresInTurnRepeatNoListing` does the same.

A wiped member proved nothing of the epochs that lapsed before it had the list, but a restored one did. We did not give it the wiped one's rule. A folder that was moved looks restored too, so mail that was saved just before all members moved would never be listed. A repeat of a true listing does less harm.

**Fix.** Members now refill their notes from the heads' summaries, which also ends what remained of Y90. [What has been listed](../what-has-been-listed.md) has the costs.
