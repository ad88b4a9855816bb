package role

import "time"

// Overloaded says whether the peer should push back on its relay. Slow links are one
// sign. But the jurors run short first, while most links are still nearly well, so proofs
// that go unanswered are another.
// An outage is not, as mail that is taken then is counted later; unless the machine had no CPU to spare for that.
func (k *Kit) Overloaded() bool {
	if k.Strain > farLag || k.Now.Mono < k.BehindUntil || k.Torn() {
		return true
	}
	return k.Stalled() && (k.hadNoRoom || k.Crowded() && k.InTouch)
}

// A machine that is short of CPU aims for entries to come this late, and does all that it can at that much more or less.
const bearableLateness, latenessRange = 2250 * time.Millisecond, 1500 * time.Millisecond

// Pressure says how fast a relay should be slowed, up to 1; or let back up, down to -1. A full machine
// starves its jurors first, so late editions show it early. Doing all or nothing then would swing between idle and swamped.
func (k *Kit) Pressure() float64 {
	switch {
	case k.Overloaded():
		return 1
	case k.Crowded() || k.Cramped():
		return min(max(float64(k.lateness-bearableLateness)/float64(latenessRange), -1), 1)
	}
	return -1
}

// Timed notes how old an edition was when it came. It counts by its entries, as liars' short ones overtake the rest.
func (k *Kit) Timed(age time.Duration, entries int) {
	const least, whole = 64, 1024
	if age < 4*bearableLateness { // Older ones were kept back, or missed.
		k.lateness += (min(max(age, 0), 2*bearableLateness) - k.lateness) * time.Duration(min(max(entries, least), whole/2)) / whole
	}
}

// Edited notes that an edition has come.
func (k *Kit) Edited() {
	if k.Stalled() {
		k.ResumedAt = k.Now.Mono
		if !k.Crowded() || k.Now.Mono-k.EditedAt > 2*stallAfter {
			k.RestoredAt = k.Now.Mono
		}
	}
	if k.EditedAt = k.Now.Mono; !k.Torn() {
		k.hadNoRoom = k.Cramped()
	}
}

const stallAfter = 3 * time.Second

// Stalled says whether editions have stopped coming.
func (k *Kit) Stalled() bool { return k.Now.Mono-k.EditedAt > stallAfter }

// mendFor is how long links and editions are given after an outage, and longestTear bounds a cut that is waited out.
const mendFor, longestTear = 4 * time.Second, 18 * time.Second

// tearOwed is how much of the last cut still counts against the next. Liars who are enough of a peer's neighbours could feign one after another.
func (k *Kit) tearOwed() time.Duration {
	if !k.hadNoRoom {
		return 0
	}
	return max(0, min(k.healedAt-k.cutFrom, longestTear)-(k.Now.Mono-k.healedAt)/2)
}

// Torn says whether a peer that had no CPU to spare is in a wide cut, or just out of one. The jury
// need not stall for that: liars on the larger side certify their own editions, and may hand them out later.
func (k *Kit) Torn() bool {
	return k.hadNoRoom && k.Now.Mono < min(k.healedAt, k.cutFrom+longestTear)
}

// Short says whether this peer is crowded, or was nearly so until an outage left it idle.
func (k *Kit) Short() bool { return k.Crowded() || k.hadNoRoom && k.Stalled() || k.Torn() }

// Mending says whether to put off all that can wait. When a cut heals, a machine that is short of CPU
// has enough to do with links and editions, and its peers are stale until it has done that.
func (k *Kit) Mending() bool {
	const outage, longest = 2 * stallAfter, 10 * stallAfter
	quiet := k.Now.Mono - k.EditedAt
	return k.Torn() || k.Suspended() || k.Short() && (outage < quiet && quiet < longest || k.Now.Mono-k.RestoredAt < mendFor)
}

// Ration returns how many of so many bytes may go toward the jury. If the jury is
// behind, more proofs only put it further behind, while a few get it going again.
func (k *Kit) Ration(bytes int) int {
	const step, least = 400 * time.Millisecond, 16
	if k.Stalled() || k.Torn() {
		return bytes / least
	}
	return bytes / min(least, int(1+k.Strain/step))
}
