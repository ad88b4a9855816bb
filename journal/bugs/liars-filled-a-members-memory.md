# Lying mates made a member hold gigabytes (N47)

**Tests:** `TestLiarsCannotFillAMembersMemory` and `TestAMemberNeverTakesMoreMemoryThanItReckons`, in `internal/lab/ambush`.

**How it showed.** Seven lying mates gave one member 444 MiB of reports, and arithmetic gave 2.3 GB. With a roster that plans
for eight times the usual mail, the live heap passed 1,280 MiB in ten minutes, and the collector lets that double.

**Cause.** Every limit followed from the roster's sizes, for each version and each mate, and none was on their sum.
A report took from 38 to 75 bytes, and each junk item with four holders some 300 more at the prover.

**Fix.** The index is now sorted buckets, at about 36 bytes a report whatever its item's holders. A member reckons its memory,
and the peer adds up all versions. From 768 MiB on, each holder's room is its share of the rest; at 1,280 MiB nothing more is stored or signed.
`tallyfold run` has the collector stay under 1,600 MiB.
The same flood now ends at 802 MiB, and an honest holder's reports are still stored.

**What failed.** Rooms of an eighth of the usual: liars filled those too, and the member then refused the honest holder.
The room is now worked out from the memory that is left. Keeping flooders' items from the prover [hid real campaigns](a-flood-hid-large-relays-campaigns.md),
and liars found [two ways past the rooms](liars-filled-the-memory-that-was-left.md).

**Cost.** While liars keep memory tight, a relay with over three times the planned mail can be crowded out, where 33 times was
safe before, and the member may sign no tallies. Junk that is delivered to most honest relays can fill the rest.
The disk is bounded only as before.
The test measures one peer's heap, and no process was run on a machine of 2 GiB.

**Found by** a review of `2365766`.
