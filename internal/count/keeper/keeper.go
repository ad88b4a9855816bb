// Package keeper makes each epoch's beacon from the keepers' shares.
//
// Keepers send their shares to one committee, any honest member of which can
// combine them. Checking a share costs a pairing, so they are combined first,
// and checked one by one only if the result is false.
package keeper

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// Domain is that of a keeper's signature on Body, which makes a false share its fault.
const Domain sig.Domain = "share"

// Body is what a keeper signs with its peer key.
func Body(epoch uint64, share []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, epoch), share...)
}

const (
	// shareLoss is the chance that a share may meet a liar on every lane. Long lanes need more than shareLanes for it.
	shareLoss   = 0.05
	shareLanes  = 6
	resendEvery = time.Second
	// checksPerTick keeps a tick short when liars' shares must be sorted out.
	checksPerTick = 24
)

// Keeper is a peer's part in the beacon, as a keeper or as one who combines.
type Keeper struct {
	*role.Kit
	Suite  beacon.Suite
	Shares []beacon.KeyShare

	newest uint64     // the latest epoch that has a beacon
	anchor clock.Time // a moment at which the wall clock is believed
	own    *wire.Share
	sentAt time.Duration
	pools  map[uint64]*pool
	cheats map[roster.ID]bool
}

type pool struct {
	shares  map[int][]byte // by the keeper's index
	checked map[int]bool
	spoiled bool // combining has failed, so each share must be checked
}

// New believes the wall clock as it is now.
func New(k *role.Kit, suite beacon.Suite, shares []beacon.KeyShare) *Keeper {
	return &Keeper{Kit: k, Suite: suite, Shares: shares, anchor: k.Now, pools: map[uint64]*pool{}, cheats: map[roster.ID]bool{}}
}

// Learn notes that an epoch has its beacon.
func (k *Keeper) Learn(epoch uint64) {
	k.newest = max(k.newest, epoch)
	maps.DeleteFunc(k.pools, func(e uint64, _ *pool) bool { return e <= epoch })
	if made := k.Genesis.StartOf(epoch).Add(-k.BeaconLead()); made.After(k.believed()) {
		k.anchor = clock.Time{Wall: made, Mono: k.Now.Mono} // Most keepers say that this time has come.
	}
}

// believed is the wall clock, unless it has run ahead of the time that has really passed.
func (k *Keeper) believed() time.Time {
	passed := k.Now.Mono - k.anchor.Mono
	if limit := k.anchor.Wall.Add(passed + passed/1000); limit.Before(k.Now.Wall) {
		return limit
	}
	return k.Now.Wall
}

// Due returns the epoch whose beacon should exist by now.
func (k *Keeper) Due() uint64 { return k.Genesis.EpochAt(k.believed().Add(k.BeaconLead())) }

// Share sends this keeper's share of the Due beacon, until the beacon comes. The router is that epoch's.
func (k *Keeper) Share(router *post.Router) {
	epoch := k.Due()
	if epoch <= k.newest || k.own.GetEpoch() == epoch && k.Now.Mono-k.sentAt < resendEvery {
		return
	}
	again := k.own.GetEpoch() == epoch
	if !again || k.own.Signature == nil { // The key share may have come since.
		k.own = k.sign(epoch, router.Roster)
	}
	if k.sentAt = k.Now.Mono; k.own.Signature != nil {
		committee := int(epoch % uint64(router.Committees()))
		lanes := router.Pick(k.Random, committee, max(shareLanes, router.Width(shareLoss)))
		router.Send(post.ToAll(committee), &wire.Message_Share{Share: k.own}, post.Now, lanes...)
		if again {
			k.shareDirect(router, post.ToLane(committee))
		}
	}
}

// shareDirect gives the share to the members that are neighbours, in case every lane has a liar on it.
func (k *Keeper) shareDirect(router *post.Router, to post.Address) {
	for lane := range router.Lanes() {
		if router.Near(to, lane) {
			router.SendDirect(to, &wire.Message_Share{Share: k.own}, post.Now, lane)
		}
	}
}

// sign returns an unsigned share if this peer is not one of the roster's keepers.
func (k *Keeper) sign(epoch uint64, r *roster.Roster) *wire.Share {
	s := &wire.Share{Epoch: epoch}
	index, key := slices.Index(r.Keepers, k.Self), k.KeyAt(epoch)
	if index < 0 || key == nil {
		return s
	}
	group := r.Beacon.Digest()
	for _, share := range k.Shares {
		if share.Group == group && share.Index == index {
			s.Share = k.Suite.Sign(share, k.Network.ID, epoch)
			s.Signature = k.Network.Sign(key, Domain, Body(epoch, s.Share))
		}
	}
	return s
}

// TakeShare pools a keeper's share.
func (k *Keeper) TakeShare(router *post.Router, f post.Flow, s *wire.Share) {
	due, r := k.Due(), k.Rosters.At(s.Epoch)
	if s.Epoch <= k.newest || s.Epoch+1 < due || s.Epoch > due+1 || r != router.Roster || k.cheats[f.Origin] {
		return
	}
	p := k.pools[s.Epoch]
	if p == nil {
		maps.DeleteFunc(k.pools, func(e uint64, _ *pool) bool { return e+1 < due || e > due+1 })
		p = &pool{shares: map[int][]byte{}, checked: map[int]bool{}}
		k.pools[s.Epoch] = p
	}
	index := slices.Index(r.Keepers, f.Origin)
	if p.shares[index] != nil {
		return
	}
	key, _ := r.Key(f.Origin)
	if index < 0 || len(s.Share) != beacon.Size || !k.Network.Verify(key, Domain, Body(s.Epoch, s.Share), s.Signature) {
		router.Close(f)
		return
	}
	p.shares[index] = slices.Clone(s.Share)
}

// Combine returns a true beacon that the pooled shares now make, or nil.
func (k *Keeper) Combine() *wire.Beacon {
	if len(k.pools) == 0 {
		return nil
	}
	for _, epoch := range slices.Sorted(maps.Keys(k.pools)) {
		p, r := k.pools[epoch], k.Rosters.At(epoch)
		if len(p.shares) < r.Beacon.Threshold() {
			continue
		}
		shares := p.shares
		if p.spoiled {
			if shares = k.sift(epoch, p, r); len(shares) < r.Beacon.Threshold() {
				continue
			}
		}
		value, err := k.Suite.Combine(r.Beacon, shares)
		if err == nil && k.Suite.Verify(r.Beacon, k.Network.ID, epoch, value) {
			return &wire.Beacon{Epoch: epoch, Value: value, RosterVersion: r.Version}
		}
		if p.spoiled {
			delete(k.pools, epoch) // The roster has changed under it.
		}
		p.spoiled = true
	}
	return nil
}

// sift checks some more of a pool's shares, and returns those known to be true.
func (k *Keeper) sift(epoch uint64, p *pool, r *roster.Roster) map[int][]byte {
	good, checks := map[int][]byte{}, 0
	for _, index := range slices.Sorted(maps.Keys(p.shares)) {
		if !p.checked[index] && checks < checksPerTick && len(p.checked) < r.Beacon.Threshold() && index < len(r.Keepers) {
			if checks++; k.Suite.VerifyShare(r.Beacon, index, k.Network.ID, epoch, p.shares[index]) {
				p.checked[index] = true
			} else {
				k.cheats[r.Keepers[index]] = true
				k.Counters["false_shares"]++
				delete(p.shares, index)
			}
		}
		if p.checked[index] {
			good[index] = p.shares[index]
		}
	}
	return good
}
