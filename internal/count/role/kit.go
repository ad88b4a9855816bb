// Package role is what each of a peer's roles (holder, member, keeper and the
// rest) is given to work with: a Kit for the peer's life, and a View of an epoch.
package role

import (
	"math"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/flood"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Kit is what all of one peer's roles share.
type Kit struct {
	Now     clock.Time
	Self    roster.ID
	Keys    []*sig.PrivateKey
	Genesis *genesis.Genesis
	Network *sig.Network
	Rosters *roster.Chain
	Random  *rand.Rand
	Office  *post.Office
	Disk    *Disk
	List    *list.List
	Flood   flood.Gauge
	// InTouch is set while most neighbours are heard.
	InTouch bool
	// Strain is by how much links are slower than distance explains. Timeouts
	// stretch with it: sending again into an overloaded network only deepens the overload.
	Strain time.Duration
	// Crowding is how far off its beat this peer's tick has lately been. It shows that the
	// machine is short of CPU long before links do, while there is still time to do less.
	Crowding time.Duration
	// EditedAt is when the newest edition came, and ResumedAt since when they have kept coming.
	EditedAt, ResumedAt time.Duration
	// RestoredAt is when the last outage ended. To a crowded peer a short stall is none, but overload.
	RestoredAt time.Duration
	// BehindUntil is until when the jury is taken to have more proofs than it can certify.
	BehindUntil time.Duration
	// Punctual keeps this peer, as an editor, from proposing ahead of its slot. No promise rests on that favour, and a liar does not do it.
	Punctual bool
	// Counters are for operators; nothing depends on them.
	Counters map[string]uint64

	reviewAt, shortUntil, heldUntil    time.Duration
	measuredAt, beat, linkLag, diskLag time.Duration
	usualCrowding                      time.Duration // over ten seconds or so
	lateness                           time.Duration // how old entries have lately been when they came
	hadNoRoom                          bool          // when the last edition came, outside a cut
	cutFrom, healedAt                  time.Duration // of the last cut that left it about half of its links, or fewer
}

// KeyAt returns the key that an epoch's roster names for this peer, or nil if it has none.
func (k *Kit) KeyAt(epoch uint64) *sig.PrivateKey {
	public, _ := k.Rosters.At(epoch).Key(k.Self)
	for _, key := range k.Keys {
		if key.Public() == public {
			return key
		}
	}
	return nil
}

// Inherits says whether an epoch counts the reports that were sent in the one before, in place of having them sent again.
func (k *Kit) Inherits(epoch uint64) bool {
	r := k.Rosters.At(epoch)
	return epoch > max(1, r.FromEpoch) && k.Genesis.Settled(r.Len())
}

// BundleEvery is how long a member gathers reports. It sets the pace of all that
// is durable: longer costs fewer signatures, and makes `saved` later.
func (k *Kit) BundleEvery() time.Duration {
	return min(max(k.Genesis.Epoch/5, 500*time.Millisecond), 4*time.Second)
}

// Hurried says whether epochs are so short that lazy journeys would use up much of promise 1's two.
func (k *Kit) Hurried() bool { return k.BundleEvery() < 2*time.Duration(post.Lazy) }

// farLag is a round trip across the world, with a tick at each end.
const farLag = 400 * time.Millisecond

// Strain rises at once, up to mostStrain, but falls slowly: queues drain after the links that fed them.
const mostStrain, strainHalfLife = 2500 * time.Millisecond, 2 * time.Second

// mostCrowding bounds Crowding, so that a pause is soon forgotten.
const mostCrowding = 60 * time.Millisecond

const crowdedAt = mostCrowding / 4

// MeasureStrain sets Strain and Crowding, for a peer with so many neighbours. Call it once in each beat.
func (k *Kit) MeasureStrain(beat time.Duration, neighbours int) {
	k.Crowding += (min((k.Now.Mono-k.measuredAt-beat).Abs(), mostCrowding) - k.Crowding) / 16
	k.usualCrowding += (k.Crowding - k.usualCrowding) / 128
	faded := float64(k.Strain) * math.Exp2(-float64(k.Now.Mono-k.measuredAt)/float64(strainHalfLife))
	k.beat, k.linkLag = beat, k.Office.Lag(neighbours)
	k.Strain, k.measuredAt = min(max(time.Duration(faded).Truncate(time.Millisecond), k.linkLag-farLag), mostStrain), k.Now.Mono
	if 7*k.Office.Pulsing() < 4*neighbours { // Liars are seldom enough of them to feign this.
		if k.Now.Mono >= k.healedAt {
			k.cutFrom = k.Now.Mono - k.tearOwed()
		}
		k.healedAt = k.Now.Mono + mendFor
	}
	k.Office.Linger(k.Strain/2, 8*k.Crowding)
	k.diskLag = min(max(0, k.Disk.Lag(k.Now.Mono)-farLag), 4*mostStrain)
}

// AnswerTime returns by when a neighbour's prompt answer should have come, to the nearest tick; or 0
// if that cannot be told. A liar can make its own link seem slow, but only twice as slow as the quick ones.
func (k *Kit) AnswerTime(id roster.ID) time.Duration {
	if k.Strain > 0 || k.linkLag == 0 {
		return 0
	}
	return max(0, min(k.Office.Trip(id), 2*k.linkLag)-k.beat/2) + 3*k.Queueing()
}

// Strained says whether silence is more likely to be overload than a liar or a fault.
func (k *Kit) Strained() bool { return k.Strain > farLag/2 }

// Crowded says whether this peer waits its turn for a core.
func (k *Kit) Crowded() bool { return k.Crowding > crowdedAt }

// Cramped says whether it has been nearly so, or worse, for some time.
func (k *Kit) Cramped() bool { return k.usualCrowding > crowdedAt/2 }

// Spares says whether to pass up a turn that others also have. The slower the
// network, the more of them would do the same work before the first result is back.
func (k *Kit) Spares(turn time.Duration) bool {
	return k.Strain > 0 && k.Random.Int64N(int64(turn+k.Strain)) >= int64(turn)
}

// Queueing is about what waiting for cores adds to a round trip, below the level at which that is strain.
func (k *Kit) Queueing() time.Duration {
	if !k.Crowded() {
		return 0
	}
	return 6 * k.Crowding
}

// crowdedTrips bounds what it adds to the timeouts that are patient far beyond their round trips.
const crowdedTrips = 8

// Stretch returns a timeout that allows for the strain on so many round trips.
func (k *Kit) Stretch(timeout time.Duration, trips int) time.Duration {
	return timeout + time.Duration(trips)*k.Strain + time.Duration(min(trips, crowdedTrips))*k.Queueing()
}

// AwaitSyncs is Stretch for what also waits for others' disks. When this peer's
// own is slow, others on the same machine or storage are likely to be too.
func (k *Kit) AwaitSyncs(timeout time.Duration, trips int) time.Duration {
	return k.Stretch(timeout, trips) + 4*k.diskLag
}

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
	return k.Torn() || k.Short() && (outage < quiet && quiet < longest || k.Now.Mono-k.RestoredAt < mendFor)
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

// BeaconLead is how long before its epoch a beacon is made, so that nothing waits for it.
func (k *Kit) BeaconLead() time.Duration { return min(k.Genesis.Epoch/4, 3*time.Second) }
