# A higher count made a popular item only reported (P61, P64)

**Tests:** `TestAHigherCountLeavesAPopularItemPopular` and `TestAHigherCountThatIsOnlyReportedHidesNoPopularOne`, in `internal/lab/ambush`.

**How it showed.** An item was `popular` with four claims. The network then stopped trusting any claims, a fifth holder came, and nodes said `reported`, though earlier listings are to keep their status.
In a network that replaced six of 36 members, the bar was 19 for one epoch and 14 after it. An item had 16 honest holders in both, and two liars in the first. It was never `popular`.

**Cause.** A status goes by an entry's own epoch. But the list showed the entry with the highest count, and a member took a lower count for no news, whatever their statuses.

**Fix.** A lookup prefers a popular entry to any that is only reported. One that is only reported makes no popular count needless: for a member, a juror, a head, or a peer that is catching up.

**Cost.** Until the popular entry expires, a lookup gives its count, though a later one may be higher.

**P64.** A version that spread late changed statuses, and `/v1/changes` said nothing, so a copy kept `popular`. Its readers now get a reset: `TestAReaderOfChangesLearnsThatALateVersionHasMovedTheBar`.

**Found by** reading the list beside the rule for the bar.
