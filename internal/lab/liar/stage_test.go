package liar_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	peers = 15
	epoch = 8 * time.Second
	// The play starts a little before an epoch, so that everyone is ready for the next.
	ticks = int((2*epoch + 2*time.Second) / peer.TickEvery)
)

// stage is a small network with no delay or loss, in which liars hold three of one committee's five seats.
type stage struct {
	*counttest.World
	liars    []roster.ID
	machines []peer.Machine
	now      clock.Time
	// said is every message from a liar to an honest peer, and every message inside a parcel.
	said []message
}

type message struct {
	from, to roster.ID
	kind     wire.Kind
}

// campaigns are enough that each committee has some.
var campaigns = func() (items []evidence.Item) {
	for n := range 8 {
		items = append(items, counttest.Item(n))
	}
	return items
}()

// play runs attacks by all liars, while the campaigns reach every honest peer.
func play(t *testing.T, attacks ...trace.Line) *stage {
	s := &stage{World: counttest.New(t, peers, func(g *genesis.Genesis) { g.Epoch = epoch })}
	s.liars = slices.Concat(s.Members(0)[:3], s.Members(1)[:1], s.Members(2)[1:2])
	s.now = clock.Time{Wall: s.Now().Wall.Add(-2 * time.Second)}
	den := liar.NewDen()
	for _, id := range s.Roster.IDs() {
		s.machines = append(s.machines, s.start(id, den))
	}
	for _, line := range attacks {
		for _, id := range s.liars {
			line.By = append(line.By, int(id))
		}
		den.Attack(line)
	}
	for tick := range ticks {
		if tick == ticks/3 {
			s.deliver(t)
		}
		s.tick()
	}
	return s
}

func (s *stage) start(id roster.ID, den *liar.Den) (m peer.Machine) {
	cfg := peer.Config{
		Genesis: s.Genesis, Network: s.Net, Beacon: beacon.BLS, Rosters: []*roster.Roster{s.Roster},
		Keys: s.Keys[id : id+1], Shares: s.Shares(id), Log: counttest.Log(), Seed: [32]byte{byte(id)},
	}
	core := counttest.Must(peer.New(cfg, s.now))
	if m = core; s.lies(id) {
		den.Enrol(id, s.Keys[id])
		m = liar.New(core, cfg, den)
	}
	for _, neighbour := range s.Layout.Neighbours(id) {
		m.LinkUp(s.now, neighbour)
	}
	return m
}

func (s *stage) lies(id roster.ID) bool { return slices.Contains(s.liars, id) }

func (s *stage) honest() []roster.ID { return slices.DeleteFunc(slices.Clone(s.Roster.IDs()), s.lies) }

func (s *stage) deliver(t *testing.T) {
	for _, item := range campaigns {
		for _, r := range s.Reports(item, counttest.Epoch, s.honest()...) {
			if _, err := s.machines[r.Holder].Observe(s.now, item, r.Evidence); err != nil {
				t.Fatal(err)
			}
		}
		counttest.Must(s.machines[s.honest()[0]].AskTally(s.now, item, counttest.Epoch))
	}
}

func (s *stage) tick() {
	s.now = s.now.Add(peer.TickEvery)
	for _, from := range s.Roster.IDs() {
		effects := s.machines[from].Tick(s.now)
		if effects.Sync {
			s.machines[from].Synced(nil)
		}
		for _, f := range effects.Frames {
			if s.lies(from) && !s.lies(f.To) {
				s.overhear(from, f)
			}
			_ = s.machines[f.To].Receive(s.now, from, slices.Clone(f.Bytes))
		}
	}
}

func (s *stage) overhear(from roster.ID, f peer.Frame) {
	err := wire.Each(f.Bytes, func(k wire.Kind, _ []byte) error {
		if parcel, ok := k.(*wire.Message_Parcel); ok {
			k, _ = wire.Decode(parcel.Parcel.Message)
		}
		s.said = append(s.said, message{from, f.To, k})
		return nil
	})
	if err != nil {
		s.said = append(s.said, message{from, f.To, nil})
	}
}

// counted adds up one of the honest peers' counters.
func (s *stage) counted(name string) (sum uint64) {
	for _, id := range s.honest() {
		sum += s.machines[id].Status(s.now).Counters[name]
	}
	return sum
}

// saying returns the messages of one kind that liars sent to honest peers.
func saying[K wire.Kind](s *stage) (kinds []K) {
	for _, m := range s.said {
		if k, ok := m.kind.(K); ok {
			kinds = append(kinds, k)
		}
	}
	return kinds
}
