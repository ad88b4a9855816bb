package role

import (
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// farLag is a round trip across the world, with a tick at each end.
const farLag = 400 * time.Millisecond

// Strain rises at once, up to mostStrain, but falls slowly: queues drain after the links that fed them.
const mostStrain, strainHalfLife = 2500 * time.Millisecond, 2 * time.Second

// mostCrowding bounds Crowding, so that a pause is soon forgotten.
const mostCrowding = 60 * time.Millisecond

const crowdedAt = mostCrowding / 4

// MeasureStrain sets Strain and Crowding, for a peer with so many neighbours. Call it once in each beat.
func (k *Kit) MeasureStrain(beat time.Duration, neighbours int) {
	k.watchLinks(k.Now.Mono-k.measuredAt, neighbours)
	if k.Now.Mono-k.measuredAt > 2*beat {
		k.pinchedUntil = k.Now.Mono + strainHalfLife
	}
	k.Crowding += (min((k.Now.Mono-k.measuredAt-beat).Abs(), mostCrowding) - k.Crowding) / 16
	k.usualCrowding += (k.Crowding - k.usualCrowding) / 128
	faded := float64(k.Strain) * math.Exp2(-float64(k.Now.Mono-k.measuredAt)/float64(strainHalfLife))
	k.beat, k.linkLag = beat, k.Office.Lag(neighbours)
	k.Strain, k.measuredAt = min(max(time.Duration(faded).Truncate(time.Millisecond), k.linkLag-farLag), mostStrain), k.Now.Mono
	if !most(k.Office.Pulsing(), neighbours) {
		if k.Now.Mono >= k.healedAt {
			k.cutFrom = k.Now.Mono - k.tearOwed()
		}
		k.healedAt = k.Now.Mono + mendFor
	}
	k.Office.Linger(k.Strain/2, 8*k.Crowding)
	k.diskLag = min(max(0, k.Disk.Lag(k.Now.Mono)-farLag), 4*mostStrain)
}

// most says whether so many links are well over half. Liars are seldom enough of a peer's neighbours to take them below that.
func most(links, neighbours int) bool { return 7*links >= 4*neighbours }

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

// Pinched says whether work that can be done in parts should be. Crowding takes several ticks to show, and these may take seconds each.
// The end of a suspense brings them with no warning at all.
func (k *Kit) Pinched() bool { return k.Crowded() || k.Now.Mono < k.pinchedUntil || k.Suspended() }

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
