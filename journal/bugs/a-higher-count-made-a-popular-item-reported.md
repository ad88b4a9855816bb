# A higher count made a popular item only reported (P61)

**Tests:** `TestAHigherCountLeavesAPopularItemPopular` and `TestAHigherCountThatIsOnlyReportedHidesNoPopularOne`, in `internal/lab/ambush`.

**How it showed.** An item was `popular` with four claims. The network then stopped trusting any claims, a fifth holder came, and nodes said `reported`, though earlier listings are to keep their status.
In a network that replaced six of 36 members, the bar was 19 for one epoch and 14 after it. An item had 16 honest holders in both, and two liars in the first. It was never `popular`.

**Cause.** A status goes by an entry's own epoch. But the list showed the entry with the highest count, and a member took a lower count for no news, whatever their statuses.

**Found by** reading the list beside the rule for the bar.
