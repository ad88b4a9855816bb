package peer

// This file has the rule for a roster that spreads late. An epoch stays with the version
// under which it was begun, so a peer that expected another follows most of its neighbours.

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// noteDissent takes a beacon that names another version than this peer has for its epoch.
func (p *Peer) noteDissent(from roster.ID, b *wire.Beacon) {
	if !p.mayBeKept(b.Epoch) || len(b.Value) != beacon.Size {
		return
	}
	if p.dissent[b.Epoch] == nil {
		p.dissent[b.Epoch] = map[roster.ID]*wire.Beacon{}
	}
	p.dissent[b.Epoch][from] = &wire.Beacon{Epoch: b.Epoch, RosterVersion: b.RosterVersion, Value: slices.Clone(b.Value)}
}

// mayBeKept says whether, by the clock, neighbours may have an epoch.
func (p *Peer) mayBeKept(epoch uint64) bool {
	now := p.linkEpoch()
	return epoch <= now+1 && now <= epoch+uint64(p.kit.Genesis.Retain)+1
}

// followNeighbours gives each epoch to the version that most neighbours have named, and then takes their beacons.
func (p *Peer) followNeighbours() {
	if len(p.dissent) == 0 {
		return
	}
	for _, epoch := range slices.Sorted(maps.Keys(p.dissent)) {
		beacons := p.dissent[epoch]
		if version, ok := p.mostNamed(beacons); ok && version != p.kit.Rosters.At(epoch).Version && p.assign(epoch, version) {
			p.standing.recovery = pull.Begin(p.kit.Now.Mono)
			p.kit.Counters["rosters_moved"]++
		}
		for _, from := range slices.Sorted(maps.Keys(beacons)) {
			if b := beacons[from]; b.RosterVersion == p.kit.Rosters.At(epoch).Version {
				delete(beacons, from)
				p.takeBeacon(from, b)
			}
		}
		if len(beacons) == 0 || !p.mayBeKept(epoch) {
			delete(p.dissent, epoch)
		}
	}
}

// mostNamed returns the version that over half of the neighbours have named.
func (p *Peer) mostNamed(beacons map[roster.ID]*wire.Beacon) (version uint64, ok bool) {
	neighbours, votes := p.ownSeat().neighbours, map[uint64]int{}
	for _, id := range neighbours {
		if b := beacons[id]; b != nil {
			if votes[b.RosterVersion]++; 2*votes[b.RosterVersion] > len(neighbours) {
				return b.RosterVersion, true
			}
		}
	}
	return 0, false
}

// assign has a version govern an epoch if it may, and drops the terms that were laid out otherwise.
func (p *Peer) assign(epoch, version uint64) bool {
	if !p.kit.Rosters.Assign(epoch, version) {
		return false
	}
	p.links.stale = true
	p.close(func(t *term) bool { return t.Layout.Roster != p.kit.Rosters.At(t.Epoch) })
	return true
}
