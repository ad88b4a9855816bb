package gossip_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const roundTrip = 2 * params.Tick

func thing(n int) wire.Message {
	return wire.Message{Kind: wire.Update, Period: wire.Period{Version: 1, Epoch: uint64(1 + n%3)}, Body: fmt.Append(nil, n)}
}

func nameOf(m wire.Message) gossip.ID {
	sum := sha256.Sum256(m.Body)
	return gossip.ID(sum[:])
}

type node struct {
	*gossip.Set
	log  *rulestest.Log
	disk *store.Disk
	// withholds makes it announce things, and serve none.
	withholds bool
	fetched   int
}

func (n *node) add(m wire.Message) {
	ref, _ := n.disk.Append(m)
	n.Add(m.Period, nameOf(m), ref)
}

func (n *node) size() (things int) {
	for _, p := range n.Periods() {
		things += len(n.IDs(p))
	}
	return things
}

// mesh is some sets. A message between two that are linked takes a tick.
type mesh struct {
	now    time.Duration
	nodes  []*node
	linked map[[2]roster.ID]bool
	flying []wire.Message // Origin is the sender
}

// forEachTopic runs a test for the topics that sets are kept of.
func forEachTopic(t *testing.T, test func(*testing.T, gossip.Topic)) {
	t.Run("updates", func(t *testing.T) { test(t, gossip.Updates) })
}

func newMesh(topic gossip.Topic, size int) *mesh {
	m := &mesh{linked: map[[2]roster.ID]bool{}}
	for range size {
		n := &node{log: &rulestest.Log{}}
		n.disk = store.New(n.log)
		n.Set = gossip.NewSet(topic, wire.Update, 1, n.disk, func(p wire.Period) bool { return p.Version == 1 })
		m.nodes = append(m.nodes, n)
	}
	return m
}

func (m *mesh) link(a, b roster.ID, up bool) {
	for _, ends := range [][2]roster.ID{{a, b}, {b, a}} {
		if m.linked[ends] = up; up {
			m.nodes[ends[0]].Follow(ends[1])
		} else {
			m.nodes[ends[0]].LinkDown(ends[1])
		}
	}
	m.flying = slices.DeleteFunc(m.flying, func(f wire.Message) bool { return !m.linked[[2]roster.ID{f.Origin, f.To}] })
}

func (m *mesh) send(from roster.ID, messages []wire.Message) {
	for _, out := range messages {
		if out.Origin = from; out.Kind != wire.Update || !m.nodes[from].withholds {
			m.flying = append(m.flying, out)
		}
	}
}

func (m *mesh) run(length time.Duration) {
	for end := m.now + length; m.now < end; {
		m.now += params.Tick
		landed := m.flying
		m.flying = nil
		for _, in := range landed {
			if to := m.nodes[in.To]; in.Kind == wire.Update {
				to.Got(in.Origin, nameOf(in))
				to.add(in)
				to.fetched++
			} else {
				m.send(in.To, to.Handle(m.now, in.Origin, in))
			}
		}
		for id, n := range m.nodes {
			m.send(roster.ID(id), n.Tick(m.now, roundTrip))
		}
	}
}

func TestSetsBecomeEqualWhateverTheLinksDid(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		const size, things = 5, 200
		for seed := range uint64(10) {
			m, random := newMesh(topic, size), rand.New(rand.NewPCG(seed, 0))
			for n := range things {
				m.nodes[random.IntN(size)].add(thing(n))
				pair := random.Perm(size)
				m.link(roster.ID(pair[0]), roster.ID(pair[1]), random.IntN(2) == 0)
				m.run(params.Tick)
			}
			for id := range roster.ID(size - 1) {
				m.link(id, id+1, true)
			}
			m.run(2 * size * params.Heartbeat)
			for id, n := range m.nodes {
				if n.size() != things || id > 0 && !n.Level(m.now, roster.ID(id-1)) {
					t.Errorf("seed %d: node %d has %d things of %d, or is not level", seed, id, n.size(), things)
				}
			}
		}
	})
}

func TestEachThingIsFetchedOnce(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		const things = 10 * params.FetchWindow
		m := newMesh(topic, 4)
		for id := roster.ID(1); id < 4; id++ {
			for n := range things {
				m.nodes[id].add(thing(n))
			}
			m.link(0, id, true)
		}
		if m.run(params.Lag); m.nodes[0].size() != things || m.nodes[0].fetched != things {
			t.Errorf("it has %d things after %d fetches, want %d", m.nodes[0].size(), m.nodes[0].fetched, things)
		}
	})
}

func TestAPartnerIsToldOnlyOfWhatItHasNotAnnounced(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		m, shared, own := newMesh(topic, 3), thing(0), thing(3)
		m.link(0, 1, true)
		m.link(0, 2, true)
		m.run(params.Lag)
		n := m.nodes[0]
		n.add(shared)
		n.add(own)
		n.Handle(m.now, 1, gossip.Names(wire.Announce, topic, shared.Period, []gossip.ID{nameOf(shared)}))
		told := map[roster.ID][]gossip.ID{}
		for _, out := range n.Tick(m.now+params.Heartbeat, roundTrip) {
			if out.Kind == wire.Announce {
				told[out.To] = append(told[out.To], gossip.IDs(out)...)
			}
		}
		if !slices.Equal(told[1], []gossip.ID{nameOf(own)}) || len(told[2]) != 2 {
			t.Errorf("it announces %x", told)
		}
	})
}

func TestAGuestIsToldWithoutWaitingForAHeartbeat(t *testing.T) {
	m, news := newMesh(gossip.Updates, 2), thing(0)
	host, guest := m.nodes[0], m.nodes[1]
	guest.Follow(0)
	for _, summary := range guest.Tick(params.Heartbeat, roundTrip) {
		host.Handle(params.Heartbeat, params.FirstGuest, summary)
	}
	host.add(news)
	told := host.Tell(news.Period, nil)
	if len(told) != 1 || told[0].To != params.FirstGuest || told[0].Lazy || !slices.Contains(gossip.IDs(told[0]), nameOf(news)) {
		t.Errorf("it sends %+v", told)
	}
}

func TestNeverLevelWhileLackingWhatThePartnerHadAtFirst(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		for _, withholds := range []bool{false, true} {
			const things = 200 * params.FetchWindow // They take longer than the time between comparisons.
			m := newMesh(topic, 2)
			for n := range things {
				m.nodes[1].add(thing(n))
			}
			m.nodes[1].withholds = withholds
			m.link(0, 1, true)
			for m.now < 2*roundTrip*things/params.FetchWindow {
				if m.run(params.Tick); m.nodes[0].Level(m.now, 1) && m.nodes[0].size() < things {
					t.Fatalf("at %v it is level, with %d things of %d", m.now, m.nodes[0].size(), things)
				}
			}
			if m.nodes[0].Level(m.now, 1) == withholds || m.nodes[0].Awaited(m.now, 1) {
				t.Errorf("with a partner that withholds (%v), it ends with %d things", withholds, m.nodes[0].size())
			}
		}
	})
}

func TestLiarsThatOfferAndDoNotServeCostOneTimeoutEach(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		const liars, things = 3, params.FetchWindow
		m := newMesh(topic, 2+liars)
		for id := roster.ID(1); id <= 1+liars; id++ {
			m.nodes[id].withholds = id != 1
			for n := range things {
				m.nodes[id].add(thing(3 * n))
			}
			m.link(0, id, true)
		}
		limit := (4 + 3*liars) * roundTrip
		if m.run(limit); m.nodes[0].size() != things {
			t.Errorf("it has %d things of %d", m.nodes[0].size(), things)
		}
	})
}

// Node 1 serves every other update, and always announces first.
func TestALiarThatServesSomeUpdatesDelaysNone(t *testing.T) {
	m := newMesh(gossip.Updates, 3)
	for n := range 10 {
		u := thing(3 * n)
		m.nodes[1].withholds = n%2 == 0
		for from := roster.ID(1); from <= roster.ID(2-n%2); from++ {
			m.nodes[from].add(u)
			m.send(from, []wire.Message{gossip.Names(wire.Announce, gossip.Updates, u.Period, []gossip.ID{nameOf(u)}).For(0)})
			m.run(params.Tick)
		}
		if m.run(roundTrip); n%2 == 0 && !m.nodes[0].Has(u.Period, nameOf(u)) {
			t.Errorf("update %d waits for the liar", n)
		}
		m.run(time.Second)
	}
}

func TestWhatTheDiskDamagesIsFetchedAgain(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		m, lost := newMesh(topic, 2), thing(1)
		m.nodes[0].add(lost)
		m.link(0, 1, true)
		m.run(params.Lag)
		m.nodes[0].log.Rot()
		if _, intact := m.nodes[0].Read(lost.Period, nameOf(lost)); intact || m.nodes[0].size() != 0 {
			t.Fatal("it is still in the set")
		}
		m.run(2 * params.CompareEvery)
		if got, _ := m.nodes[0].Read(lost.Period, nameOf(lost)); string(got.Body) != string(lost.Body) {
			t.Errorf("it reads %q", got.Body)
		}
	})
}

func TestAnAnswerToAnEarlierSummaryDoesNotEndADoubt(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		m := newMesh(topic, 2)
		m.nodes[1].Complete = true
		m.link(0, 1, true)
		m.run(2 * params.Tick) // The first Inventory is on its way.
		m.nodes[0].DoubtAll(m.now)
		m.send(0, m.nodes[0].Tick(m.now, roundTrip))
		if m.run(params.Tick); m.nodes[0].Level(m.now, 1) {
			t.Error("it is level on the old answer")
		}
		if m.run(roundTrip); !m.nodes[0].Level(m.now, 1) || !m.nodes[0].Vouches(1) || m.nodes[1].Vouches(0) {
			t.Error("the new answer must make it level, and only the complete set vouches")
		}
	})
}

// Liars can give a mate more batches than this peer will remember offers of. Each answer is then long, and ends in a doubt.
func TestAPartnerWithTooMuchIsNotAskedWithoutPause(t *testing.T) {
	forEachTopic(t, func(t *testing.T, topic gossip.Topic) {
		m, summaries := newMesh(topic, 2), 0
		for n := range 2 * params.MaxOffers {
			m.nodes[1].add(thing(n))
		}
		m.link(0, 1, true)
		for m.now < params.Lag {
			m.run(params.Tick)
			if slices.ContainsFunc(m.flying, func(f wire.Message) bool { return f.Kind == wire.Summary && f.Origin == 0 }) {
				summaries++
			}
		}
		if summaries > 2 {
			t.Errorf("it has asked %d times", summaries)
		}
	})
}

func TestWhatANeighbourCanAskOrOfferIsBounded(t *testing.T) {
	ids := make([]gossip.ID, 2*params.FetchWindow)
	for i := range ids {
		ids[i][0] = byte(i)
	}
	if got := gossip.IDs(gossip.Names(wire.Fetch, gossip.Proofs, wire.Period{}, ids)); len(got) != params.FetchWindow {
		t.Errorf("a fetch names %d things", len(got))
	}
	f, taken := gossip.NewFetcher(gossip.Proofs), 0
	for range 2 * params.MaxOffers {
		if f.Offered(1, gossip.Offer{}) {
			taken++
		}
	}
	if taken != params.MaxOffers {
		t.Errorf("it keeps %d offers", taken)
	}
}

func FuzzHandle(f *testing.F) {
	for _, kind := range []wire.Kind{wire.Announce, wire.Fetch, wire.Summary, wire.Inventory} {
		f.Add(gossip.Names(kind, gossip.Updates, thing(1).Period, []gossip.ID{nameOf(thing(1)), {}}).Encode())
	}
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if in, err := wire.Decode(encoded); err == nil && gossip.TopicOf(in) == gossip.Updates {
			m := newMesh(gossip.Updates, 2)
			m.nodes[0].add(thing(1))
			m.link(0, 1, true)
			m.run(params.Tick)
			m.send(1, []wire.Message{in.For(0)})
			m.run(3 * roundTrip)
		}
	})
}

func TestNamesStayInOrderAsTheyAreAdded(t *testing.T) {
	n, period := newMesh(gossip.Updates, 1).nodes[0], thing(0).Period
	var want []gossip.ID
	for i := 0; i < 3000; i += 3 {
		n.add(thing(i))
		n.Dismiss(period, nameOf(thing(i+1)))
		if want = append(want, nameOf(thing(i))); i%7 < 2 {
			slices.SortFunc(want, func(a, b gossip.ID) int { return slices.Compare(a[:], b[:]) })
			if !slices.Equal(n.IDs(period), want) {
				t.Fatalf("the names are wrong after %d", len(want))
			}
		}
	}
}

func TestOneDifferenceDoesNotHaveAWholeEpochAnnounced(t *testing.T) {
	const things = 3 * 1300
	for extra := range 3 { // It is in each epoch in turn.
		m := newMesh(gossip.Updates, 2)
		for n := range things {
			m.nodes[0].add(thing(n))
			m.nodes[1].add(thing(n))
		}
		m.nodes[1].add(thing(things + extra))
		m.run(params.Lag)
		m.link(0, 1, true)
		bytes := 0
		for range 20 {
			m.run(params.Tick)
			for _, f := range m.flying {
				bytes += len(f.Body)
			}
		}
		if t.Log(bytes, "bytes"); m.nodes[0].size() != things+1 || bytes > 8<<10 {
			t.Errorf("it has %d things of %d, after %d bytes both ways", m.nodes[0].size(), things+1, bytes)
		}
	}
}

// Liars can make any number of tiny updates. One member has all but the last few, which are announced after more names than a partner's offers can hold.
func TestSetsBecomeEqualHoweverManyThingsThereAre(t *testing.T) {
	for _, lacked := range []int{3, 5 * params.MaxOffers / 2} {
		m := newMesh(gossip.Updates, 2)
		for n := range 3 * params.MaxOffers {
			if m.nodes[0].add(thing(n)); n >= lacked {
				m.nodes[1].add(thing(n))
			}
		}
		m.link(0, 1, true)
		if m.run(10 * time.Minute); m.nodes[1].fetched != lacked || !m.nodes[1].Level(m.now, 0) {
			t.Errorf("it has fetched %d things of %d, or is not level", m.nodes[1].fetched, lacked)
		}
	}
}
