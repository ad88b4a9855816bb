// Package role is what each of a peer's roles (holder, member, keeper and the
// rest) is given to work with: a Kit for the peer's life, and a View of an epoch.
package role

import (
	"cmp"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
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
	Flood   flood.Gauge
	// List has the entries that are on disk, and Unsynced, unless it is nil, the rest. Roles use Listed.
	List, Unsynced *list.List
	// InTouch is set while most neighbours are heard.
	InTouch bool
	// LoggedSince is the first epoch for which the log must have all that this peer signed, or 0 until that is known.
	LoggedSince uint64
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
	pinchedUntil                       time.Duration // after a tick that took two beats
	suspense                           suspense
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

// Listed returns an item's highest count among all the entries, synced or not, that were counted in an epoch or later.
func (k *Kit) Listed(item evidence.Item, since uint64) (list.Entry, bool) {
	synced, ok := k.List.LookupSince(item, since)
	if k.Unsynced == nil {
		return synced, ok
	}
	e, waits := k.Unsynced.LookupSince(item, since)
	if waits && cmp.Or(cmp.Compare(e.Count, synced.Count), cmp.Compare(e.CountedIn, synced.CountedIn)) > 0 {
		return e, true
	}
	return synced, ok
}

// Inherits says whether an epoch counts the reports that were sent in the one before, in place of having them sent again.
func (k *Kit) Inherits(epoch uint64) bool {
	r := k.Rosters.At(epoch)
	return epoch > 1 && k.Rosters.At(epoch-1) == r && k.Genesis.Settled(r.Len())
}

// BundleEvery is how long a member gathers reports. It sets the pace of all that
// is durable: longer costs fewer signatures, and makes `saved` later.
func (k *Kit) BundleEvery() time.Duration {
	return min(max(k.Genesis.Epoch/5, 500*time.Millisecond), 4*time.Second)
}

// Hurried says whether epochs are so short that lazy journeys would use up much of promise 1's two.
func (k *Kit) Hurried() bool { return k.BundleEvery() < 2*time.Duration(post.Lazy) }

// BeaconLead is how long before its epoch a beacon is made, so that nothing waits for it.
func (k *Kit) BeaconLead() time.Duration { return min(k.Genesis.Epoch/4, 3*time.Second) }
