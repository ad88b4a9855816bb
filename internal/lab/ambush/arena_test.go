package ambush

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// arena is what the TestBugA tests play on. It is network with any number of peers, any length of epoch,
// peers that can be down, and only the links that the peers ask for. Every third peer is a liar: it runs
// the honest code, and the test speaks for it too.
type arena struct {
	*testing.T
	*rulestest.Network
	peers         []*arenaPeer
	liars, honest []roster.ID
	elapsed       time.Duration
	items, turn   int
	// tap, if set, sees each message on its way, and says whether it arrives.
	tap func(from, to roster.ID, m wire.Message) bool
	// apart, if set, says which pairs have no link. A change takes effect at the next relink.
	apart func(x, y roster.ID) bool
}

type arenaPeer struct {
	*peer.Peer
	log       rulestest.Log
	started   time.Duration
	ahead     time.Duration
	down      bool
	diskHangs bool
	syncing   bool               // a sync has begun, and hangs
	dials     map[roster.ID]bool // has every peer that it lets in
	up        map[roster.ID]bool
	tickTook  time.Duration // in processor time
	tallies   []peer.Tally
}

// newArena founds a network with the default sizes, and returns once every peer is current.
func newArena(t *testing.T, n int, epoch time.Duration, changes ...func(*roster.Sizes)) *arena {
	sizes := roster.DefaultSizes(n, 0, 0)
	for _, change := range changes {
		change(&sizes)
	}
	g := &genesis.Genesis{Start: rulestest.Start, Epoch: epoch, Policy: genesis.Policy{Schemes: []string{"stamp", "claim"}}}
	w := rulestest.Must(founding.NewWith(sigtest.Backend{}, rand.NewChaCha8([32]byte{}), g, sizes, n, nil))
	v := rules.New(w.Genesis, sig.NewNetworkWith(w.Genesis.ID(), sigtest.Backend{}), w.Roster)
	a := &arena{T: t, Network: &rulestest.Network{Version: v, Founded: w}, peers: make([]*arenaPeer, n)}
	for id := range roster.ID(n) {
		if a.boot(id); id%3 == 2 {
			a.liars = append(a.liars, id)
		} else {
			a.honest = append(a.honest, id)
		}
	}
	if !a.until(10*time.Second, func() bool { return a.stale(a.Roster.IDs()...) == 0 }) {
		t.Fatal("the network did not start")
	}
	return a
}

// boot starts a peer on an empty disk.
func (a *arena) boot(id roster.ID) {
	if a.peers[id] != nil {
		a.kill(id)
	}
	p := &arenaPeer{started: a.elapsed, up: map[roster.ID]bool{}}
	a.peers[id] = p
	p.Peer = rulestest.Must(peer.New(peer.Config{
		Genesis: a.Genesis, Network: a.Network.Network, Rosters: []*roster.Roster{a.Roster},
		Keys: []*sig.PrivateKey{a.Key(id)}, Log: &p.log, Seed: [32]byte{byte(id), byte(id >> 8)},
	}, a.now(id)))
}

func (a *arena) kill(ids ...roster.ID) {
	for _, id := range ids {
		a.peers[id].down = true
	}
	a.relink()
}

func (a *arena) relink() {
	for i, p := range a.peers {
		for j, q := range a.peers {
			pDials, pAdmits := p.dials[roster.ID(j)]
			qDials, qAdmits := q.dials[roster.ID(i)]
			up := pAdmits && qAdmits && (pDials || qDials) && !p.down && !q.down
			up = up && (a.apart == nil || !a.apart(roster.ID(i), roster.ID(j)))
			if up && !p.up[roster.ID(j)] {
				p.LinkUp(a.now(roster.ID(i)), roster.ID(j))
			} else if !up && p.up[roster.ID(j)] {
				p.LinkDown(a.now(roster.ID(i)), roster.ID(j))
			}
			p.up[roster.ID(j)] = up
		}
	}
}

func (a *arena) wall() time.Time { return a.Genesis.Start.Add(a.elapsed) }

func (a *arena) epoch() uint64 { return a.Genesis.EpochAt(a.wall()) }

func (a *arena) now(id roster.ID) clock.Time {
	return clock.Time{Wall: a.wall().Add(a.peers[id].ahead), Mono: a.elapsed - a.peers[id].started}
}

func (a *arena) lies(id roster.ID) bool { return slices.Contains(a.liars, id) }

// tick moves every peer on, and then delivers what they sent. Like a driver, it carries on after a frame with an error.
func (a *arena) tick() {
	a.elapsed += peer.TickEvery
	frames, relink := make([][]peer.Frame, len(a.peers)), false
	for id, p := range a.peers {
		if p.down {
			continue
		}
		var fx peer.Effects
		p.tickTook = processorTime(func() { fx = p.Tick(a.now(roster.ID(id))) })
		p.tallies = append(p.tallies, fx.Tallies...)
		if frames[id] = fx.Frames; fx.Sync && !p.diskHangs {
			p.Synced(nil)
		} else if fx.Sync {
			p.syncing = true
		}
		if fx.Links != nil {
			p.dials, relink = map[roster.ID]bool{}, true
			for _, n := range fx.Links.Neighbours {
				p.dials[n.ID] = len(n.Addresses) > 0
			}
		}
	}
	for from := range frames {
		for _, f := range frames[from] {
			if a.tap != nil {
				var passed []byte
				_ = wire.Each(f.Bytes, func(m wire.Message) {
					if a.tap(roster.ID(from), f.To, m) {
						passed = m.AppendTo(passed)
					}
				})
				f.Bytes = passed
			}
			a.frame(roster.ID(from), f.To, f.Bytes)
		}
	}
	if relink {
		a.relink()
	}
}

// processorTime returns what a call costs its thread. Unlike the wall clock's time, that does not grow while others have the cores.
func processorTime(call func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() time.Duration {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
			panic(err)
		}
		return time.Duration(now.Nano())
	}
	began := used()
	call()
	return used() - began
}

// frame delivers a frame, if there is a link.
func (a *arena) frame(from, to roster.ID, frame []byte) {
	if a.peers[to].up[from] {
		_ = a.peers[to].Receive(a.now(to), from, frame)
	}
}

// say gives peers a message from a liar.
func (a *arena) say(liar roster.ID, m wire.Message, to ...roster.ID) {
	frame := m.AppendTo(nil)
	for _, id := range to {
		a.frame(liar, id, frame)
	}
}

// until calls done before each tick, and says whether it was true in time.
func (a *arena) until(limit time.Duration, done func() bool) bool {
	for end := a.elapsed + limit; !done(); a.tick() {
		if a.elapsed >= end {
			return false
		}
	}
	return true
}

func (a *arena) run(d time.Duration) { a.until(d, func() bool { return false }) }

// stale counts those of some peers that are.
func (a *arena) stale(ids ...roster.ID) (count int) {
	for _, id := range ids {
		if a.peers[id].Standing().Stale(a.now(id)) != "" {
			count++
		}
	}
	return count
}

// verdicts counts what some peers answer a lookup with.
func (a *arena) verdicts(item evidence.Item, ids ...roster.ID) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		p := a.peers[id]
		counts[string(answer.Verdict(answer.Standing(p.Standing(), a.now(id)), p.List(), item).Status)]++
	}
	return counts
}

// flagged is promise 1: 95% of some peers answer that an item is popular.
func (a *arena) flagged(item evidence.Item, ids ...roster.ID) bool {
	return 100*a.verdicts(item, ids...)["popular"] >= 95*len(ids)
}

// item returns a new item. If a home is given, it has that one.
func (a *arena) item(scheme evidence.Scheme, home ...int) evidence.Item {
	for {
		a.items++
		if item := rulestest.ItemOf(scheme, a.items); len(home) == 0 || a.Assign(item).Home == home[0] {
			return item
		}
	}
}

// deliver has peers see an item.
func (a *arena) deliver(item evidence.Item, holders ...roster.ID) {
	a.Helper()
	for _, holder := range holders {
		var stamp []byte
		if item.Scheme() == evidence.Stamp {
			stamp = a.ReportAt(item, holder, a.wall()).Evidence
		}
		if _, err := a.peers[holder].Observe(a.now(holder), item, stamp); err != nil {
			a.Fatal(err)
		}
	}
}

func (a *arena) place(id roster.ID) (committee, seat int) {
	place, _ := a.Layout.Place(id)
	return place.Committee, place.Seat
}

// split returns a committee's liars, and its honest members.
func (a *arena) split(committee int) (liars, honest []roster.ID) {
	for _, id := range a.Layout.Members(committee) {
		if a.lies(id) {
			liars = append(liars, id)
		} else {
			honest = append(honest, id)
		}
	}
	return liars, honest
}
