package peer

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/tip"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// formerVersions is how many roster versions a peer can sleep through, and still be let in.
const formerVersions = 2

// seat is this peer's place under one roster version.
type seat struct {
	layout     *overlay.Layout
	router     *post.Router // nil if the peer is not on that roster
	spotter    *tip.Spotter // nil then too, and where reports are sampled
	neighbours []roster.ID
}

// links is what the driver was last told, and why.
type links struct {
	epoch, oldest uint64
	stale         bool
	told          bool
	// missed has the neighbours that spoke of an epoch before this peer had its beacon.
	missed map[roster.ID]bool
	// misled has the version for which a neighbour sent a false difference. Finding that out is dear, so it gets one try.
	misled map[roster.ID]uint64
	// former has the neighbours of the versions just before formerTo.
	former   []roster.ID
	formerTo uint64
}

func (p *Peer) seatAt(epoch uint64) *seat {
	r := p.kit.Rosters.At(epoch)
	if s := p.seatOf(r.Version); s != nil {
		return s
	}
	l := p.layOut(p.kit.Genesis, p.kit.Network.ID, r)
	router := post.NewRouter(p.kit.Office, l, p.kit.Self)
	s := &seat{l, router, tip.New(p.kit, router), l.Neighbours(p.kit.Self)}
	p.seats = append(p.seats, s)
	slices.SortFunc(p.seats, func(a, b *seat) int { return cmp.Compare(a.layout.Roster.Version, b.layout.Roster.Version) })
	return s
}

func (p *Peer) seatOf(version uint64) *seat {
	for _, s := range p.seats {
		if s.layout.Roster.Version == version {
			return s
		}
	}
	return nil
}

func (p *Peer) tipOff(r evidence.Report) {
	if s := p.seatAt(p.current()); s.spotter != nil {
		s.spotter.Tip(r)
	}
}

func (p *Peer) spot() {
	var juries [2]*jury.Jury
	for i := range juries {
		if t := p.term(p.current() + uint64(i)); t != nil {
			juries[i] = t.Jury
		}
	}
	for _, s := range p.seats {
		if s.spotter != nil {
			s.spotter.Tick(juries[0], juries[1])
		}
	}
}

// linkEpoch is the epoch that links are chosen for. It goes by the clock too, since beacons come down links.
func (p *Peer) linkEpoch() uint64 {
	return max(1, p.current(), p.kit.Genesis.EpochAt(p.kit.Now.Wall))
}

// ownSeat is the seat whose neighbours this peer must hear. A newcomer takes its
// seat an epoch early, so that it has caught up when it starts to count.
func (p *Peer) ownSeat() *seat {
	if s := p.seatAt(p.linkEpoch()); s.router != nil {
		return s
	}
	return p.seatAt(p.linkEpoch() + 1)
}

// relink keeps links for every epoch that is kept, and opens the next epoch's early.
func (p *Peer) relink() {
	epoch, oldest := p.linkEpoch(), p.oldest()
	if l := &p.links; l.told && !l.stale && l.epoch == epoch && l.oldest == oldest {
		return
	}
	p.links.epoch, p.links.oldest, p.links.stale, p.links.told = epoch, oldest, false, true
	p.expire()

	first := max(1, epoch-min(epoch, uint64(p.kit.Genesis.Retain)))
	ids := map[roster.ID]bool{}
	for e := first; e <= epoch+1; e++ {
		for _, id := range p.seatAt(e).neighbours {
			ids[id] = true
		}
	}
	links := &Links{Self: p.kit.Self, Key: cmp.Or(p.kit.KeyAt(epoch), p.kit.KeyAt(epoch+1), p.kit.KeyAt(first), p.kit.Keys[0])}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		links.Neighbours = append(links.Neighbours, p.neighbour(id, first, epoch))
	}
	// A peer that was down while the roster changed knows only its old neighbours.
	// They do not dial it, but let it in, and so it gets the new version.
	for _, id := range p.formerNeighbours(p.kit.Rosters.At(first).Version) {
		if key, stays := p.kit.Rosters.At(epoch).Key(id); stays && !ids[id] {
			links.Neighbours = append(links.Neighbours, Neighbour{ID: id, Keys: []sig.PublicKey{key}})
		}
	}
	p.effects.Links = links
	inUse := p.kit.Rosters.At(min(first, max(1, oldest))).Version
	p.seats = slices.DeleteFunc(p.seats, func(s *seat) bool { return s.layout.Roster.Version < inUse })
}

func (p *Peer) formerNeighbours(version uint64) []roster.ID {
	if l := &p.links; l.formerTo != version {
		l.former, l.formerTo = nil, version
		for v := version - min(version-1, formerVersions); v < version; v++ {
			l.former = append(l.former, overlay.New(p.kit.Genesis, p.kit.Network.ID, p.kit.Rosters.Version(v)).Neighbours(p.kit.Self)...)
		}
		slices.Sort(l.former)
		l.former = slices.Compact(l.former)
	}
	return p.links.former
}

// neighbour accepts a changed key or address from an epoch early to an epoch late, as clocks differ.
func (p *Peer) neighbour(id roster.ID, first, epoch uint64) Neighbour {
	n := Neighbour{ID: id}
	for e := epoch + 1; e >= first && (e+1 >= epoch || n.Keys == nil); e-- {
		m, ok := p.kit.Rosters.At(e).Member(id)
		if ok && !slices.Contains(n.Keys, m.Key) {
			n.Keys = append(n.Keys, m.Key)
		}
		if ok && !slices.Contains(n.Addresses, m.Address) {
			n.Addresses = append(n.Addresses, m.Address)
		}
	}
	return n
}

// LinkUp tells a neighbour all that it may have missed.
func (p *Peer) LinkUp(now clock.Time, id roster.ID) {
	p.advance(now)
	p.kit.Office.LinkUp(id)
	delete(p.links.missed, id)
	p.sendBeacons(id)
	for _, t := range p.terms {
		t.greet(id)
	}
}

// sendBeacons starts with the newest, which lets the neighbour skip those that have expired.
func (p *Peer) sendBeacons(to roster.ID) {
	for _, t := range slices.Backward(p.terms) {
		p.kit.Office.Send(to, t.beacon, post.Now)
	}
}

// LinkDown forgets what was waiting for a neighbour, and sends reports round it.
func (p *Peer) LinkDown(now clock.Time, id roster.ID) {
	p.advance(now)
	p.kit.Office.LinkDown(id)
	for _, t := range p.terms {
		if t.seated() {
			t.outbox.LinkDown()
		}
	}
}

// takePulse helps a neighbour that is behind.
func (p *Peer) takePulse(from roster.ID, pulse *wire.Pulse) {
	if p.kit.Office.Hear(from, pulse) {
		for _, t := range p.terms {
			if t.seated() {
				t.member.Rejoin(from)
			}
		}
	}
	next := p.kit.Rosters.Difference(pulse.RosterVersion + 1)
	if next == nil && pulse.BeaconEpoch >= p.current() || !p.chores.Allow(p.kit.Now.Mono, from, choresPerSecond/2) {
		return
	}
	if next != nil {
		p.kit.Office.Send(from, wire.Encode(&wire.Message_Roster{Roster: next}), post.Soon)
	}
	p.sendBeacons(from)
}

// AddRoster takes a new version. Neighbours get it when their pulses show that they lack it.
// One that comes late leaves alone the epochs that have a beacon.
func (p *Peer) AddRoster(r *roster.Roster) error {
	if err := p.kit.Rosters.Add(r); err != nil {
		return err
	}
	if t := p.term(p.newest()); t != nil {
		p.kit.Rosters.Assign(t.Epoch, t.Layout.Roster.Version)
	}
	p.effects.Rosters, p.links.stale = append(p.effects.Rosters, r), true
	return nil
}

// Roster returns a version, the latest for 0, or nil.
func (p *Peer) Roster(version uint64) *roster.Roster {
	if version == 0 {
		return p.kit.Rosters.Latest()
	}
	return p.kit.Rosters.Version(version)
}

func (p *Peer) takeRoster(from roster.ID, difference []byte) error {
	wanted := p.kit.Rosters.Latest().Version + 1
	if p.links.misled[from] == wanted || !p.chores.Allow(p.kit.Now.Mono, from, choresPerSecond/4) {
		return nil
	}
	r, err := p.kit.Rosters.Rebuild(difference)
	if errors.Is(err, roster.ErrOld) || errors.Is(err, roster.ErrGap) {
		return nil
	}
	if err != nil || p.AddRoster(r) != nil {
		p.links.misled[from] = wanted
		p.kit.Counters["rosters_refused"]++
		return err
	}
	p.kit.Counters["rosters_rebuilt"]++
	return nil
}
