package plane_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const tick = 2 * params.Tick

// A world is planes with no juries, on a simulated clock. A message takes one tick over each link.
type world struct {
	*testing.T
	*rulestest.Network // the latest version
	versions           []*rulestest.Network
	nodes              []*node
	random             *rand.Rand
	elapsed            time.Duration
	items              int
	// side splits the network, and tamper, if set, returns what is left of a message.
	side   map[roster.ID]int
	tamper func(from, to roster.ID, m wire.Message) []wire.Message
	budget int64
	// trustDisks is for the peers that start from now on.
	trustDisks bool
	// full says that all machines are.
	full bool
	// refuses, if set, says which files a peer's disk is too far behind to take more of.
	refuses func(id roster.ID, name string) bool
}

type refusingLog struct {
	*rulestest.Log
	n *node
}

func (l refusingLog) AppendFile(name string, bytes []byte) error {
	if refuses := l.n.w.refuses; refuses != nil && refuses(l.n.id, name) {
		return errors.New("the disk is far behind")
	}
	return l.Log.AppendFile(name, bytes)
}

type node struct {
	*plane.Plane
	w       *world
	id      roster.ID
	log     *rulestest.Log
	disk    *store.Disk
	seat    role.Seat
	started time.Duration
	linked  map[roster.ID]bool
	inbox   []letter
	tallies map[uint64]plane.Tally
}

type letter struct {
	from roster.ID
	wire.Message
}

// shape gives committees of about some size, over so many hops, with a window of an hour.
func shape(size, hops int) func(*roster.Sizes) {
	return func(s *roster.Sizes) {
		s.CommitteeSize, s.Hops, s.Paths, s.Links, s.PlannedMail = size, hops, min(s.Paths, size), 2*size, 1
		s.Window.Seconds = 3600
	}
}

func newWorld(t *testing.T, peers int, seed uint64, sizes func(*roster.Sizes)) *world {
	w := &world{T: t, Network: rulestest.New(peers, sizes), random: rand.New(rand.NewPCG(seed, 1)), side: map[roster.ID]int{}}
	w.versions = append(w.versions, w.Network)
	for _, id := range w.Roster.IDs() {
		w.nodes = append(w.nodes, &node{w: w, id: id, log: &rulestest.Log{}})
		w.start(id, plane.FirstRun)
	}
	w.run(2 * time.Second)
	return w
}

func (w *world) wall() time.Time { return w.Genesis.Start.Add(w.elapsed) }
func (w *world) epoch() uint64   { return w.Genesis.EpochAt(w.wall()) }

func (n *node) Heard(_ time.Duration, id roster.ID) bool { return n.linked[id] }
func (n *node) Queues(roster.ID) bool                    { return false }
func (n *node) Room(roster.ID) (int, int)                { return params.Window, 0 }
func (n *node) heard(id roster.ID) bool                  { return id == n.id || n.linked[id] }

func (n *node) moment() role.Moment {
	heard := 0
	for _, id := range n.seat.Router.Neighbours {
		if n.linked[id] {
			heard++
		}
	}
	return role.Moment{
		Time:  clock.Time{Wall: n.w.wall(), Mono: n.w.elapsed - n.started},
		Epoch: n.w.epoch(), Connected: 2*heard >= len(n.seat.Router.Neighbours), RoundTrip: 2 * tick,
		Pressed: n.w.full, Crowded: n.w.full,
	}
}

func (w *world) start(id roster.ID, how plane.Start) {
	w.kill(id)
	n := w.nodes[id]
	n.disk, n.started, n.linked, n.tallies = store.New(refusingLog{n.log, n}), w.elapsed, map[roster.ID]bool{}, map[uint64]plane.Tally{}
	if err := n.disk.Replay(func(wire.Message, store.Ref) {}); err != nil {
		w.Fatal(err)
	}
	n.Plane = plane.New(plane.Config{
		Disk: n.disk, Shelves: rulestest.Must(shelf.Open(n.disk)), Links: n, Start: how, Budget: w.budget, TrustDisk: w.trustDisks,
		Listed: func(evidence.Item, uint64) int { return 0 },
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 2)),
		Rules:  func(version uint64) *rules.Version { return w.versions[version-1].Version },
	})
	n.adopt()
}

func (n *node) adopt() {
	n.seat = role.Seat{Rules: n.w.Version, Router: route.NewRouter(n.w.Layout, n.id), Self: n.id, Key: n.w.Key(n.id)}
	n.Adopt(n.moment(), n.seat)
}

// kill also cuts the power.
func (w *world) kill(ids ...roster.ID) {
	for _, id := range ids {
		n := w.nodes[id]
		n.Plane, n.inbox, n.linked = nil, nil, nil
		n.log.Crash()
		w.relink()
	}
}

func (w *world) wipe(ids ...roster.ID) {
	w.kill(ids...)
	for _, id := range ids {
		w.nodes[id].log = &rulestest.Log{}
		w.start(id, plane.Intact)
	}
}

// reseed begins a version with other committees, at all that are running.
func (w *world) reseed(changes ...func(*roster.Draft)) {
	sizes := w.Roster.Sizes
	w.Network = w.Next(max(w.epoch(), w.Roster.FromEpoch+1), append(changes, func(d *roster.Draft) { d.Sizes = sizes })...)
	w.run(w.Genesis.StartOf(w.Roster.FromEpoch).Sub(w.wall()))
	w.versions = append(w.versions, w.Network)
	for _, n := range w.nodes {
		if n.Plane != nil {
			n.adopt()
		}
	}
}

func (w *world) relink() {
	wanted := func(a, b *node) bool { return a.seat.Router.IsNeighbour(b.id) || slices.Contains(a.Visits(), b.id) }
	for i, a := range w.nodes {
		for _, b := range w.nodes[:i] {
			up := a.Plane != nil && b.Plane != nil && w.side[a.id] == w.side[b.id] && (wanted(a, b) || wanted(b, a))
			a.link(b.id, up)
			b.link(a.id, up)
		}
	}
}

func (n *node) link(id roster.ID, up bool) {
	if n.Plane == nil || n.linked[id] == up {
		return
	}
	if n.linked[id] = up; up {
		n.LinkUp(id)
		return
	}
	n.LinkDown(id)
	n.inbox = slices.DeleteFunc(n.inbox, func(l letter) bool { return l.from == id })
}

func (w *world) step() {
	if w.elapsed%(5*tick) == 0 {
		w.relink()
	}
	w.elapsed += tick
	sent := make([][]wire.Message, len(w.nodes))
	for _, n := range w.nodes {
		if n.Plane != nil {
			sent[n.id] = n.step()
		}
	}
	for _, n := range w.nodes {
		for _, m := range sent[n.id] {
			w.carry(n, m)
		}
	}
}

func (n *node) step() (sent []wire.Message) {
	now := n.moment()
	for _, l := range n.inbox {
		switch {
		case l.Routed && (l.Version != n.Version() || l.from != n.id && !n.seat.Router.Admits(l.from, l.Message)):
		case l.Routed && l.To != n.id:
			sent = append(sent, l.Message)
		default:
			if _, honest := n.Take(now, l.from, l.Message); !honest && n.w.tamper == nil {
				n.w.Fatalf("peer %d takes peer %d's %v for a lie", n.id, l.from, l.Kind)
			}
		}
	}
	n.inbox = nil
	n.Expire(now.Epoch)
	out := n.Tick(now)
	for _, t := range out.Tallies {
		n.tallies[t.Question] = t
	}
	if n.disk.StartSync(now.Mono) {
		n.log.Sync()
		n.disk.EndSync(nil)
	}
	return append(sent, out.Messages...)
}

func (w *world) carry(n *node, m wire.Message) {
	to := m.To
	if m.Routed {
		to = n.seat.Router.Next(m, n.heard)
	}
	left := []wire.Message{m}
	if w.tamper != nil {
		left = w.tamper(n.id, to, m)
	}
	for _, m := range left {
		if n.heard(to) {
			w.nodes[to].inbox = append(w.nodes[to].inbox, letter{n.id, m})
		}
	}
}

func (w *world) within(limit time.Duration, holds func() bool) bool {
	for end := w.elapsed + limit; !holds(); w.step() {
		if w.elapsed >= end {
			return false
		}
	}
	return true
}

func (w *world) run(d time.Duration) { w.within(d, func() bool { return false }) }

func (w *world) await(what string, limit time.Duration, holds func() bool) {
	w.Helper()
	if !w.within(limit, holds) {
		w.Fatalf("waited %v for %s", limit, what)
	}
}

// item returns a new one. If a home is given, it has that.
func (w *world) item(home ...int) evidence.Item {
	for {
		w.items++
		if item := rulestest.ItemOf(evidence.Claim, w.items); len(home) == 0 || w.Assign(item).Home == home[0] {
			return item
		}
	}
}

// observe returns a report that its holder has confirmed.
func (w *world) observe(item evidence.Item, holder roster.ID, at time.Time) evidence.Report {
	w.Helper()
	n, r := w.nodes[holder], w.ReportAt(item, holder, at)
	if !n.Observe(n.moment(), r, plane.ToKeepers) {
		w.Fatalf("peer %d refuses a report", holder)
	}
	n.log.Sync()
	return r
}

func (w *world) deliver(item evidence.Item, holder roster.ID) evidence.Report {
	w.Helper()
	return w.observe(item, holder, w.wall())
}

func (w *world) saved(r evidence.Report) bool {
	n := w.nodes[r.Holder]
	return n.Plane != nil && slices.ContainsFunc(n.Own(r.Item, w.EpochOf(r)), func(h plane.Holding) bool { return h.Receipt != nil })
}

func (w *world) save(item evidence.Item, holder roster.ID) evidence.Report {
	w.Helper()
	r := w.deliver(item, holder)
	w.await("a receipt", 30*time.Second, func() bool { return w.saved(r) })
	return r
}

// keeps says whether a running peer has a report in its index.
func (w *world) keeps(id roster.ID, r evidence.Report) bool {
	shelves := w.nodes[id].Shelves
	return slices.ContainsFunc(shelves.Find(r.Item, nil), func(at shelf.Place) bool {
		record, _ := shelves.Read(at.Epoch, at.At)
		return record.Entry.Equal(r)
	})
}

// lacking returns the running members of a report's home that do not keep it.
func (w *world) lacking(r evidence.Report) []roster.ID {
	return slices.DeleteFunc(w.Layout.Members(w.Assign(r.Item).Home), func(id roster.ID) bool { return w.nodes[id].Plane == nil || w.keeps(id, r) })
}

func (w *world) tally(asker roster.ID, item evidence.Item) plane.Tally {
	w.Helper()
	n := w.nodes[asker]
	nonce, _ := n.Inquire(n.moment(), item, w.epoch())
	w.await("a tally", 2*params.QuestionLife, func() bool { _, done := n.tallies[nonce]; return done })
	return n.tallies[nonce]
}

func has(t plane.Tally, holder roster.ID) bool {
	return slices.ContainsFunc(t.Reports, func(r evidence.Report) bool { return r.Holder == holder })
}

// outsider returns a peer that is in none of some committees.
func (w *world) outsider(committees ...int) roster.ID {
	ids := w.Roster.IDs()
	return ids[slices.IndexFunc(ids, func(id roster.ID) bool { return !slices.Contains(committees, w.Layout.PlaceOf(id).Committee) })]
}
